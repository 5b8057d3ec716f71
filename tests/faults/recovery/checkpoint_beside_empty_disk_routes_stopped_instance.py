"""An owner on an empty disk routes a stopped instance from the checkpoint of a rebooted peer.

Promise: docs/guarantees.md (Conflicts): rows from an empty disk are not routed until every member has answered.
Trigger: of three servers, a peer goes down for a reboot, and only the holder gets the owner's stop. The holder is cut off.
The owner loses its disk and its table, and starts together with the peer.
Expected: web-1 is no route.
Got: it is a fresh route on both servers until the heal.
--new-member lets the holder join only after the peer has gone down, so that no server in reach knows it.
--control lets the peer keep its table.
"""

# case: fixed K844
# case: open K291 -- --new-member

import sys
import time

from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, get_stored_member_count
from lifecycle import start_nodes
from polling import is_true_within

IS_NEW_MEMBER = "--new-member" in sys.argv

with Fleet(2 if IS_NEW_MEMBER else 3) as fleet:
    owner, peer, *_ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: peer.get_route_ids("web") == ["web-1"], 10, "the row arrives")
    wait_until(lambda: get_stored_member_count(peer) == len(fleet.nodes), 20, "the peer has stored all members")
    # The checkpoint is at most 1 s old.
    time.sleep(3)
    peer.kill()
    if not IS_CONTROL:
        peer.simulate_reboot()
    if IS_NEW_MEMBER:
        start_nodes(fleet.add_node("n2", "iad"))
    holder = fleet.nodes[2]
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: holder.get_rows()[(owner.name, "web-1")]["state"] == "stopped", 10, "the stop arrives")
    fleet.cut_network([holder])
    lose_disk_and_table(owner)
    peer.start([owner])
    owner.start([peer])
    wait_until(lambda: owner.is_ready() and peer.is_ready(), 60, "both servers are ready")
    is_routed = is_true_within(lambda: owner.get_route_ids("web") or peer.get_route_ids("web"), 10)
    answers = get_answers([owner, peer], "web")
    fleet.heal_network()
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 60, "the stop holds after the heal")
    report_result(is_routed, f"the answers during the cut: {answers}")
