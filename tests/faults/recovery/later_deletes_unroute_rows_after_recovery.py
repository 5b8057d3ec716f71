"""Long after two histories have met without a conflict, 64 ordinary deletes unroute healthy rows.

Promise: docs/guarantees.md, "Conflicts". A row that only one history has written is a conflict only if the other has
replaced all rows or has deleted over 64.
Trigger: the owner deletes one job and loses its disk, while the only holder of that delete is cut off. The orchestrator
registers web-0 to web-4. The holder returns, all five stay routed, and `zroute verify` passes. The owner then starts
and deletes 70 other jobs, one by one.
Expected: the five instances stay routed.
Got: they become conflicts on every server, with fresh empty answers, once the first delete's tombstone is dropped.
--control loses an upsert instead of the delete.
"""

# case: fixed K600

import time

from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, run_checked
from lifecycle import restart_node
from partitions import isolate_holder, isolate_lagging_peer

WEB_IDS = [f"web-{index}" for index in range(5)]

with Fleet(3, ["nrt"]) as fleet:
    lagging_peer, holder, owner = fleet.nodes
    owner.commit_changes([make_upsert("old-job", "job")])
    isolate_lagging_peer(fleet, lagging_peer)
    owner.commit_changes([make_upsert("other-job", "job") if IS_CONTROL else {"op": "delete", "id": "old-job"}])
    run_checked(owner, "wait", "--allow-unreachable", "1")
    lose_disk_and_table(owner)
    isolate_holder(fleet, holder)
    restart_node(owner)
    owner.commit_changes([make_upsert(instance_id, "web") for instance_id in WEB_IDS])
    fleet.heal_network()
    fleet.wait_for_equal_digests(60)
    fleet.wait_for_all(lambda node: sorted(node.get_route_ids("web") or []) == WEB_IDS, 30, "the routes after the heal")
    time.sleep(5)
    run_checked(owner, "verify")
    for index in range(70):
        owner.commit_changes([make_upsert(f"job-{index}", "job")])
        owner.commit_changes([{"op": "delete", "id": f"job-{index}"}])
    run_checked(owner, "wait")
    time.sleep(2)
    answers = get_answers(fleet.nodes, "web")
    verdict = owner.get_json("/v1/explain/web-0")["instances"][0]["verdict"]
    report_result(any(answer != WEB_IDS for answer in answers.values()), f"routes: {answers}; web-0 is {verdict}")
