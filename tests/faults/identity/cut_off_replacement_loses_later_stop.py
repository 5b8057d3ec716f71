"""A cut-off replacement exits at the heal although its process is the earlier one, so its later stop is lost.

Promises: P1, docs/guarantees.md ("the later write by their clocks wins"). All clocks are correct.
Trigger: a server's agent is down, and a replacement with its name joins. The replacement is cut off. The old host's agent starts
with its table, and joins since the name is dead. The replacement stops `web-1`. The path between the two hosts heals first, or
with --full-heal all paths at once.
Expected: after the heal every peer lists `web-1` as stopped. --control deletes the old host's table before its start.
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
    original.kill()
    time.sleep(10)
    replacement.start(peers)
    wait_for_writes(replacement)
    time.sleep(2)
    fleet.cut_network([replacement])
    time.sleep(10)
    if IS_CONTROL:
        original.table_path.unlink()
    restart_node(original)
    original.commit_changes([make_upsert("web-1", "web")])
    time.sleep(1)
    replacement.commit_changes([make_upsert("web-1", "web", "stopped")])
    replacement.pause()
    fleet.heal_network()
    if "--full-heal" not in sys.argv:
        fleet.cut_network([replacement], peers)
        replacement.resume()
        is_true_within(lambda: not (original.is_running() and replacement.is_running()), 15)
        fleet.heal_network()
    replacement.resume()
    is_stopped = is_true_within(lambda: all(get_states(peer, "web") == {"web-1": "stopped"} for peer in peers), 30)
    routes, is_running = [peer.get_route_ids("web") for peer in peers], replacement.is_running()
report_result(not is_stopped, f"fresh routes after the heal: {routes}; the replacement runs: {is_running}")
