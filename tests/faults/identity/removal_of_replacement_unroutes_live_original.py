"""The removal of a dead replacement unroutes all rows of the live original at the heal, also one written after the removal.

Promises: P1, G2; docs/runbook.md (a removal affects no change that was acknowledged after it, and a server that returns
joins again with the rows of its own disk).
Trigger: a server is cut off and replaced. The replacement writes an unrelated row, ends, and is removed.
The original, which has neither restarted nor lost its disk, then writes `web-2`. The cut heals.
--control omits the removal.
Expected: every server routes to `web-1` and `web-2`.
"""

# case: fixed K350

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
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([make_upsert("api-1", "api")])
    wait_until(lambda: all(peer.get_route_ids("api") for peer in peers), 20, "the write arrives")
    replacement.kill()
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the replacement counts as dead")
    if not IS_CONTROL:
        run_checked(peers[0], "member", "remove", original.name)
    time.sleep(1)
    original.commit_changes([make_upsert("web-2", "web")])
    fleet.heal_network()
    fleet.wait_for_all(lambda node: (original.name, "web-2") in (node.get_rows() or {}), 30, "the heal")
    time.sleep(8)
    nodes = (original, *peers)
    is_routed = is_true_within(lambda: all(len(node.get_route_ids("web") or []) == 2 for node in nodes), 6)
    routes = {node.name: node.get_route_ids("web") for node in nodes}
report_result(not is_routed, f"fresh routes: {routes}")
