"""A revert undoes only a part of a transaction that is pending while the revert is planned.

Promise: docs/api.md (History and revert): it "writes this server's rows as they were at V, in one ordinary transaction".
Trigger: blue runs at V, and then gets another weight. The revert to V races with a transaction that stops blue and starts green.
Expected: exactly one of them runs, as in either order of the two writes.
Got: both run.
--control sends the revert after the transaction's reply.
"""

# case: fixed K841

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, make_upsert, report_result

ATTEMPT_COUNT = 100

with Fleet(1) as fleet, ThreadPoolExecutor(1) as executor:
    [owner] = fleet.nodes
    for attempt in range(ATTEMPT_COUNT):
        to_version = owner.commit_changes([make_upsert("blue", "web"), make_upsert("green", "web", "stopped")])
        owner.commit_changes([make_upsert("blue", "web", weight=1)])
        swap = [make_upsert("blue", "web", "stopped"), make_upsert("green", "web")]
        write = executor.submit(owner.commit_changes, swap)
        if IS_CONTROL:
            write.result()
        time.sleep(random.uniform(0, 0.002))
        status, body = owner.send_request("POST", "/v1/revert", {"to_version": to_version})
        assert status == 200, body
        is_revert_last = json.loads(body)["version"] > write.result()
        route_ids = sorted(owner.get_route_ids("web"))
        if route_ids != (["blue"] if is_revert_last else ["green"]):
            report_result(True, f"attempt {attempt} routes {route_ids}; is_revert_last: {is_revert_last}")
    report_result(False, f"each of {ATTEMPT_COUNT} attempts has the rows of its serial order")
