"""Prometheus learns of no start or stop while one owner exceeds the agent's budget.

Promise: docs/api.md (discovery lists live and last known routes); P5 and P6, docs/guarantees.md.
Trigger: n0 masks n1, whose rows exceed n0's budget. n1 then stops one of its two instances, and n0 starts one.
Expected: the targets of the app are the new instance and n1's remaining one. An empty list is 200 only for `node=n0`.
"""

# case: fixed K59

import json

from harness import Fleet, make_upsert, report_result, wait_until
from polling import is_true_within


def get_target_ids(query):
    status, body = observer.send_request("GET", f"/v1/prometheus/targets?{query}")
    return sorted(group["labels"]["__meta_zroute_id"] for group in json.loads(body)) if status == 200 else status


def list_answers():
    return [get_target_ids(query) for query in ("app=web", "app=absent", "app=absent&node=n0")]


fleet = Fleet(2)
observer, other = fleet.nodes
observer.extra_arguments += ["--max-table-rows", "1000"]
with fleet:
    other.commit_changes([make_upsert("web-1", "web"), make_upsert("web-2", "web")])
    wait_until(lambda: get_target_ids("app=web") == ["web-1", "web-2"], 10, "both targets are listed")
    other.commit_changes([make_upsert(f"job-{index}", "job") for index in range(5000)])
    wait_until(lambda: observer.get_json("/v1/status")["masked_count"] == 1, 10, "n1 is masked")
    other.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("job-5000", "job")])
    observer.commit_changes([make_upsert("web-3", "web")])
    is_correct = is_true_within(lambda: list_answers() == [["web-2", "web-3"], 503, []], 10)
    report_result(not is_correct, f"the answers for web, an absent app, and that app on n0: {list_answers()}")
