"""A cut-off server that was removed and replaced keeps its name at the heal, but its running rows are deleted everywhere.

Promises: P1; docs/runbook.md ("Removal is not a ban: a server that returns ... joins again, with the rows ... of its own disk").
Trigger: a server is cut off, removed as in the runbook's "Dead server", and replaced. The replacement writes another row.
The cut heals, the replacement exits, and its agent is started again after 0.5 s, as by the packaged unit.
--stop-first ends the replacement before the heal, and starts it 8 s after it.
--alternate has no restart: the peers reach only the original for 6 s, then only the replacement for 6 s, and then both.
Expected: the original, which has never stopped, still has and routes `web-1`, which no client has deleted.
--control leaves out the removal.
"""

# case: fixed K301
# case: fixed K301 -- --alternate

import sys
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
    replacement.commit_changes([make_upsert("api-1", "api")])
    time.sleep(0.5)
    if "--stop-first" in sys.argv:
        replacement.kill()
    if "--alternate" in sys.argv:
        for isolated, connected in ((replacement, original), (original, replacement)):
            isolated.pause()
            connected.pause()
            fleet.heal_network()
            fleet.cut_network([isolated])
            isolated.resume()
            connected.resume()
            time.sleep(6)
    fleet.heal_network()
    wait_until(lambda: not replacement.is_running(), 30, "the replacement exits")
    if "--stop-first" in sys.argv:
        time.sleep(8)
    if "--alternate" not in sys.argv:
        time.sleep(0.5)
        replacement.start(peers)
        wait_until(lambda: not replacement.is_running(), 30, "the replacement exits again")
    time.sleep(8)
    answers = [(node.get_route_ids("web"), get_states(node, "web")) for node in (original, *peers)]
    has_bug = any(routes != ["web-1"] for routes, _ in answers)
report_result(has_bug, f"fresh routes and states: {answers}")
