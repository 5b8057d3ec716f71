"""A cut-off server whose agent restarts exits at the heal, and its later stop must win over its replacement's earlier write.

Promises: P1, docs/guarantees.md ("A server is replaced while it is cut off, and both write one row before the heal: the later
write by their clocks wins"). All clocks are correct, and no disk is lost.
Trigger: a server is cut off and replaced. The replacement writes `web-1`. The original's agent restarts, and stops `web-1`.
The path between the two hosts heals first, or with --full-heal all paths at once.
--control leaves out the restart.
Expected: after the heal every peer lists `web-1` as stopped.
"""

# case: fixed K18

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states
from lifecycle import restart_node, wait_for_writes
from polling import is_true_within

with Fleet(4) as fleet:
    original, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    replacement.simulate_reboot()
    replacement.name = original.name
    fleet.cut_network([original])
    time.sleep(10)
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([make_upsert("web-1", "web")])
    if not IS_CONTROL:
        restart_node(original)
    time.sleep(1)
    original.commit_changes([make_upsert("web-1", "web", "stopped")])
    original.pause()
    fleet.heal_network()
    if "--full-heal" not in sys.argv:
        fleet.cut_network([original], peers)
        original.resume()
        is_true_within(lambda: not (original.is_running() and replacement.is_running()), 15)
        fleet.heal_network()
    original.resume()
    is_stopped = is_true_within(lambda: all(get_states(peer, "web") == {"web-1": "stopped"} for peer in peers), 40)
    routes, is_running = [peer.get_route_ids("web") for peer in peers], original.is_running()
report_result(not is_stopped, f"fresh routes after the heal: {routes}; the original runs: {is_running}")
