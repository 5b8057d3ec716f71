"""A removed name that returns with an empty disk recovers a lagging peer's copy before the removal reaches it.

Promises: M12, P2; docs/runbook.md (a removal purges everywhere, and a server returns with the rows of its own disk).
Trigger: the owner's region, with two other servers, is cut off. The owner loses its disk, and is removed on the larger
side. The cut ends, and at that moment the name starts with an empty disk. Regions are 200 ms apart.
--stop cuts off only the two, and makes the owner stop the instance meanwhile.
--control ends the cut 8 s before the owner starts.
Expected: no server lists or routes the removed row.
"""

# case: fixed K360
# case: fixed K360 -- --stop

import sys
import time

from delayed_network import DelayedNetwork
from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

network, fleet = DelayedNetwork(), Fleet(7, ["nrt", "nrt", "syd", "syd", "fra", "fra", "fra"])
peers, lagging, owner = fleet.nodes[:4], fleet.nodes[4:6], fleet.nodes[6]
network.set_region_rtts(fleet.nodes, {("fra", peer.region): 200 for peer in peers})
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    fleet.cut_network(lagging)
    if "--stop" in sys.argv:
        owner.commit_changes([make_upsert("web-1", "web", "stopped")])
        wait_until(lambda: all(peer.get_route_ids("web") == [] for peer in peers), 20, "the peers show the stop")
    lose_disk_and_table(owner)
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(7)
    fleet.heal_network()
    if IS_CONTROL:
        time.sleep(8)
    owner.start([*lagging, *peers[:1]])
    wait_until(owner.is_ready, 30, "the owner is ready")
    is_true_within(lambda: all(peer.get_rows("app=web") for peer in peers), 8)
    rows = {peer.name: [(row["state"], row["routable"]) for row in peer.get_rows("app=web").values()] for peer in peers}
report_result(any(rows.values()), f"(state, routable) of the removed row on the servers that saw the removal: {rows}")
