"""A row that a replacement of exactly 250,000 rows has deleted returns on every node after a backup is restored.

Promise: P1; crates/zroute-proto/README.md, "replacing all rows also deletes rows that the disk has lost".
Trigger: web-1 is only in a backup. The owner starts from an empty disk and replaces its rows with 250,000 others. Later
it starts from the backup.
Expected: web-1 stays deleted.
Got: every node routes to it.
--control replaces with 249,999 rows.
"""

# case: fixed K26

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import sample_values

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    fleet.cut_network([owner])
    owner.commit_changes([make_upsert("web-1", "web")])
    back_up_disk(owner)
    lose_disk_and_table(owner)
    fleet.heal_network()
    restart_node(owner)
    rows = [
        {"id": f"batch-{index}", "app": "batch", "address": "127.0.0.2:8080", "state": "running"}
        for index in range(250_000 - IS_CONTROL)
    ]
    assert owner.send_request("PUT", "/v1/instances", {"instances": rows})[0] == 200
    fleet.wait_for_equal_digests(30)
    lose_disk_and_table(owner, restores_backup=True)
    restart_node(owner)
    samples = sample_values(lambda: peer.get_route_ids("web"), 8)
    report_result(any(ids for _, ids in samples), f"the peer's fresh routes after the restore: {samples}")
