"""A repeated stop on a replacement takes no version if the original was removed first, so an earlier start undoes it.

Promises: P1, P6, docs/guarantees.md ("the later write by their clocks wins"; it excepts only a replacement that has restarted).
Trigger: a server is cut off, removed as in the runbook's "Dead server", and replaced. In this order: the replacement stops
`web-1`, the original writes it as running, and `zroute stop web-1` is acknowledged on the replacement. The cut heals.
Expected: `web-1` is stopped.
--control leaves out the removal.
"""

# case: fixed K303

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, is_dead, run_checked
from lifecycle import move_to_new_host, wait_for_writes

with Fleet(4) as fleet:
    original, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    fleet.cut_network([original])
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead")
    if not IS_CONTROL:
        run_checked(peers[0], "member", "remove", original.name)
    time.sleep(2)
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([make_upsert("web-1", "web", "stopped")])
    time.sleep(1.5)
    original.commit_changes([make_upsert("web-1", "web", metadata={"release": "2"})])
    time.sleep(1.5)
    run_checked(replacement, "stop", "web-1")
    fleet.heal_network()
    wait_until(lambda: not replacement.is_running(), 30, "the replacement exits")
    time.sleep(6)
    answers = [(node.get_route_ids("web"), get_states(node, "web")) for node in (original, *peers)]
report_result(any(routes for routes, _ in answers), f"fresh routes and states: {answers}")
