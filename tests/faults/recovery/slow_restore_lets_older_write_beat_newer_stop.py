"""An agent's write times lag by the duration of its table's restore, so an older write of its namesake beats its stop.

Promises: P1; P6; R1; docs/guarantees.md, "The later write by their clocks wins". All clocks are correct.
Trigger: a cut-off server is replaced. The replacement's agent restarts, and is paused for 4 s during the restore. The
original changes web-1, and the replacement stops it 2 s later. The cut heals.
Expected: web-1 stays stopped.
--control moves the pause to after the start.
"""

# case: fixed K510

import time

from harness import Fleet, make_upsert, report_result, wait_until
from inspection import is_dead
from lifecycle import restart_with_pause
from workloads import make_bulk_upserts

PAUSE_S, WRITE_INTERVAL_S = 4, 2

with Fleet(2) as fleet:
    peer, original = fleet.nodes
    # These rows prolong the restore.
    peer.commit_changes(make_bulk_upserts(50_000))
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(30)
    replacement = fleet.add_node("replacement", original.region)
    replacement.simulate_reboot()
    replacement.name = original.name
    fleet.cut_network([original])
    wait_until(lambda: is_dead(peer, original), 30, "the original counts as dead")
    replacement.start([peer])
    wait_until(replacement.is_ready, 40, "the replacement is ready")
    restart_with_pause(replacement, PAUSE_S)
    original.commit_changes([make_upsert("web-1", "web", metadata={"host": "original"})])
    time.sleep(WRITE_INTERVAL_S)
    replacement.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(
        lambda: peer.get_rows("app=web")[original.name, "web-1"]["state"] == "stopped", 10, "the peer has the stop"
    )
    fleet.heal_network()
    wait_until(lambda: not replacement.is_running(), 40, "the replacement exits")
    replacement.kill()
    fleet.wait_for_equal_digests(40)
    fleet.wait_for_all(lambda node: node.get_route_ids("web") is not None, 30)
    states = [node.get_rows("app=web")[original.name, "web-1"]["state"] for node in (peer, original)]
    routes = [node.get_route_ids("web") for node in (peer, original)]
report_result(any(state != "stopped" for state in states), f"web-1 is {states}, and the fresh routes are {routes}")
