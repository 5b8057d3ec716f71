"""A peer that was paused while it restored its table reports too high a replica age, so an older write undoes a stop.

Promises: P1; P6; R1 (a pause or restart never costs a right answer). All clocks are correct.
Trigger: a peer is paused during the restore of its table. Later a server reboots, starts web-1 and is cut off. Its
replacement stops web-1 and dies. The peer restarts, and the cut heals.
Expected: web-1 stays stopped.
--owner instead pauses a restart of the cut-off server, and the peer does not restart.
--control moves the pause to after the start.
"""

# case: fixed K510
# case: fixed K510 -- --owner

import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from inspection import is_dead
from lifecycle import restart_node, restart_with_pause
from workloads import make_bulk_upserts

PAUSE_S, PAUSES_OWNER = 20, "--owner" in sys.argv


with Fleet(2) as fleet:
    peer, original = fleet.nodes
    # These rows prolong the restore.
    (original if PAUSES_OWNER else peer).commit_changes(make_bulk_upserts(50_000))
    fleet.wait_for_equal_digests(20)
    if not PAUSES_OWNER:
        restart_with_pause(peer, PAUSE_S)
    original.simulate_reboot()
    restart_node(original)
    reboot_time = time.monotonic()
    original.commit_changes([make_upsert("web-1", "web"), make_upsert("other-1", "other")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)

    replacement = fleet.add_node("replacement", original.region)
    replacement.simulate_reboot()
    replacement.name = original.name
    fleet.cut_network([original])
    wait_until(lambda: is_dead(peer, original), 30, "the original counts as dead")
    replacement.start([peer])
    wait_until(replacement.is_ready, 40, "the replacement is ready")
    replacement.commit_changes([make_upsert("web-1", "web", "stopped")])
    print(f"the stop follows the reboot by {time.monotonic() - reboot_time:.1f} s")
    wait_until(
        lambda: peer.get_rows("app=web")[original.name, "web-1"]["state"] == "stopped", 10, "the peer has the stop"
    )
    replacement.kill()
    if PAUSES_OWNER:
        restart_with_pause(original, PAUSE_S)
    else:
        time.sleep(0.5)
        restart_node(peer)
    fleet.heal_network()
    fleet.wait_for_equal_digests(40)
    fleet.wait_for_all(lambda node: node.get_route_ids("other") is not None, 30)
    time.sleep(2)
    nodes = fleet.get_running_nodes()
    states = [node.get_rows("app=web")[original.name, "web-1"]["state"] for node in nodes]
    routes = [node.get_route_ids("web") for node in nodes]
report_result(any(state != "stopped" for state in states), f"web-1 is {states}, and the fresh routes are {routes}")
