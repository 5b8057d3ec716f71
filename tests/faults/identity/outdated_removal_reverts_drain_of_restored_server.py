"""A disk loss gives a server the drain state from before its removal, although every running peer holds a later one.

Promises: P1; docs/guarantees.md (after an empty disk, "the owner recovers what its peers hold").
Trigger: a server's backup is taken while it is drained. It is undrained, loses its disk and is removed. Two servers of its
region are cut off. It returns from the backup, recovers the undrain, and is drained again. It loses its disk again,
and starts at the moment the cut ends. Regions are 200 ms apart.
--undrained swaps drain and undrain, so the cut-off servers hold a drain.
--control ends the cut 8 s before the start.
Expected: the second disk loss does not change the routes.
"""

# case: fixed K493
# case: fixed K493 -- --undrained

import shutil
import sys
import time

from delayed_network import DelayedNetwork
from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from lifecycle import wait_for_writes
from polling import is_true_within

IS_BACKUP_DRAINED = "--undrained" not in sys.argv


def set_drain(node: Node, is_drained: bool) -> None:
    assert node.send_request("PUT" if is_drained else "DELETE", "/v1/drain")[0] == 200


network, fleet = DelayedNetwork(), Fleet(7, ["nrt", "nrt", "syd", "syd", "fra", "fra", "fra"])
peers, lagging, owner = fleet.nodes[:4], fleet.nodes[4:6], fleet.nodes[6]
network.set_region_rtts(fleet.nodes, {("fra", peer.region): 200 for peer in peers})
expected_routes = [] if IS_BACKUP_DRAINED else ["web-1"]
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    set_drain(owner, IS_BACKUP_DRAINED)
    shutil.copytree(owner.data_directory, f"{owner.data_directory}.backup")
    set_drain(owner, not IS_BACKUP_DRAINED)
    time.sleep(3)
    lose_disk_and_table(owner, restores_backup=True)
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    wait_until(lambda: not any(peer.get_rows("app=web") for peer in lagging), 20, "the removal arrives")
    fleet.cut_network(lagging)
    owner.start(peers)
    wait_for_writes(owner)
    wait_until(lambda: all(peer.get_rows("app=web") for peer in peers), 20, "the owner returns")
    assert owner.get_json("/v1/status")["drained"] != IS_BACKUP_DRAINED
    # The cut-off servers have not answered, so the inherited row is routed only after a write.
    owner.commit_changes([make_upsert("web-1", "web")])
    set_drain(owner, IS_BACKUP_DRAINED)
    time.sleep(4)
    assert (peers[0].get_route_ids("web") or []) == expected_routes
    lose_disk_and_table(owner)
    fleet.heal_network()
    if IS_CONTROL:
        time.sleep(8)
    owner.start([*lagging, *peers[:1]])
    wait_for_writes(owner)
    is_true_within(lambda: owner.get_json("/v1/status")["drained"] != IS_BACKUP_DRAINED, 4)
    time.sleep(4)
    is_drained = owner.get_json("/v1/status")["drained"]
    routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
report_result(
    is_drained != IS_BACKUP_DRAINED or any(ids not in (None, expected_routes) for ids in routes.values()),
    f"drained: {IS_BACKUP_DRAINED}, then {is_drained}; fresh routes: {routes}",
)
