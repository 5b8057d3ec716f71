"""A backup from when the fleet was smaller passes the quorum with two of seven servers, and undoes a stop.

Promises: P6, docs/guarantees.md, and guarantees.md: a start without a table that reaches neither most of the fleet nor
most of its region is not ready.
Trigger: the owner's disk is backed up in a fleet of three, which then grows to seven. The owner stops an instance. It
and a peer of another region are cut off and lose their tables; the owner starts from the backup.
Expected: neither routes to the stopped instance. The peer's current disk says that the fleet has seven members.
--control takes the backup after the fleet has grown.
"""

# case: fixed K13

import json

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from polling import is_true_within


def wait_for_stored_count(node: Node, member_count: int) -> None:
    path = node.data_directory / "members.json"
    wait_until(lambda: json.loads(path.read_text())["content"]["alive_count"] == member_count, 60, f"{path} is saved")


with Fleet(3) as fleet:
    peer, owner, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_for_stored_count(owner, 3)
    if not IS_CONTROL:
        back_up_disk(owner)
    for index in range(3, 7):
        fleet.add_node(f"n{index}", fleet.nodes[index % 3].region).start()
    wait_for_stored_count(owner, 7)
    wait_for_stored_count(peer, 7)
    if IS_CONTROL:
        back_up_disk(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20, "all servers show the stop")

    fleet.cut_network([owner, peer])
    lose_disk_and_table(owner, restores_backup=True)
    peer.simulate_reboot()
    owner.start()
    peer.start()
    is_routed = is_true_within(lambda: peer.get_route_ids("web") == ["web-1"], 25)
    answers = {node.name: node.get_route_ids("web") for node in (owner, peer)}
report_result(is_routed or any(answers.values()), f"fresh routes (None if stale): {answers}")
