"""A replacement's handover turns the original's later, acknowledged `running` into `stopped` on every server.

Promises: P1, G2; docs/guarantees.md (K18: "The later write by their clocks wins").
Trigger: a server and a peer are cut off, and the server is replaced. The replacement writes `web-1`, and then the original
does. The peer rejoins the larger side 5 s before the original, so the replacement recovers that write first.
--control lets the original rejoin first.
Expected: every server routes to `web-1`.
"""

# case: fixed K500

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, is_dead
from lifecycle import move_to_new_host, wait_for_writes
from partitions import isolate_holder
from polling import is_true_within

with Fleet(5, regions=["nrt"]) as fleet:
    original, neighbor, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    fleet.cut_network([original, neighbor])
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead")
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([make_upsert("web-1", "web", weight=5)])
    time.sleep(1)
    original.commit_changes([make_upsert("web-1", "web", weight=7)])
    time.sleep(1)
    isolate_holder(fleet, neighbor if IS_CONTROL else original)
    time.sleep(5)
    fleet.heal_network()
    wait_until(lambda: not replacement.is_running(), 30, "the replacement exits")
    replacement.kill()
    time.sleep(4)
    is_routed = is_true_within(lambda: all(node.get_route_ids("web") for node in fleet.get_running_nodes()), 8)
    states = {node.name: get_states(node, "web") for node in fleet.get_running_nodes()}
report_result(not is_routed, f"listed states: {states}")
