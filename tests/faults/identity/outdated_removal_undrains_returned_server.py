"""A peer that has missed the revocation of a removal makes a drained server start undrained after a disk loss.

Promises: P1, A9; docs/guarantees.md (after an empty disk, "the owner recovers what its peers hold").
Trigger: a drained server is down and is removed. Two servers of its region are cut off. It returns with its disk, drained.
It loses its disk. The cut ends, and at that moment it starts. Regions are 200 ms apart.
--control ends the cut 8 s before the start.
Expected: the server is still drained.
"""

# case: fixed K491

import time

from delayed_network import DelayedNetwork
from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import wait_for_writes
from polling import is_true_within

network, fleet = DelayedNetwork(), Fleet(7, ["nrt", "nrt", "syd", "syd", "fra", "fra", "fra"])
peers, lagging, owner = fleet.nodes[:4], fleet.nodes[4:6], fleet.nodes[6]
network.set_region_rtts(fleet.nodes, {("fra", peer.region): 200 for peer in peers})
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    assert owner.send_request("PUT", "/v1/drain")[0] == 200
    time.sleep(3)
    owner.kill()
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    wait_until(lambda: not any(peer.get_rows("app=web") for peer in lagging), 20, "the removal arrives")
    fleet.cut_network(lagging)
    owner.start(peers)
    wait_for_writes(owner)
    wait_until(lambda: all(peer.get_rows("app=web") for peer in peers), 20, "the owner returns")
    time.sleep(4)
    assert not peers[0].get_route_ids("web")
    lose_disk_and_table(owner)
    fleet.heal_network()
    if IS_CONTROL:
        time.sleep(8)
    owner.start([*lagging, *peers[:1]])
    wait_for_writes(owner)
    is_true_within(lambda: all(peer.get_route_ids("web") for peer in peers), 8)
    routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
    row_count = len(owner.get_rows("app=web") or {})
report_result(
    row_count == 0 or any(ids != [] for ids in routes.values()),
    f"fresh routes to the drained server: {routes}; its row count: {row_count}",
)
