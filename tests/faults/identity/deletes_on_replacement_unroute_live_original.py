"""After a removal, 70 unrelated deletes on a replacement unroute every row of the live original at the heal.

Promises: P1, G2; docs/guarantees.md (rows are in doubt only if deletes are forgotten, and "an owner remembers at least 16,384").
Trigger: a server is cut off, removed and replaced. The replacement writes and deletes 70 rows of another app.
The cut heals while both run, and the replacement hands over its rows and exits. No agent restarts or loses a disk.
--control deletes 10 rows. --no-removal omits the removal.
Expected: every server routes to `web-1`.
"""

# case: fixed K353

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked
from lifecycle import move_to_new_host, wait_for_writes
from polling import is_true_within

with Fleet(4, regions=["nrt"]) as fleet:
    original, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    fleet.cut_network([original])
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead")
    if "--no-removal" not in sys.argv:
        run_checked(peers[0], "member", "remove", original.name)
    time.sleep(1)
    replacement.start(peers)
    wait_for_writes(replacement)
    job_ids = [f"job-{index}" for index in range(10 if IS_CONTROL else 70)]
    replacement.commit_changes([make_upsert(job_id, "job") for job_id in job_ids])
    replacement.commit_changes([{"op": "delete", "id": job_id} for job_id in job_ids])
    time.sleep(1)
    fleet.heal_network()
    wait_until(lambda: not replacement.is_running(), 30, "the replacement exits")
    time.sleep(3)
    nodes = (original, *peers)
    is_routed = is_true_within(lambda: all(node.get_route_ids("web") for node in nodes), 6)
    routes = {node.name: node.get_route_ids("web") for node in nodes}
    rows = list((original.get_rows("app=web") or {}).values())
report_result(not is_routed, f"fresh routes: {routes}; rows: {rows}")
