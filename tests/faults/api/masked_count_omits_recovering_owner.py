"""`status` and `zroute_masked_members` omit an owner that is masked until it recovers, so ZrouteOwnersMasked cannot
fire.

Promises: docs/cli.md, docs/monitoring.md.
Trigger: an owner starts from a backup in a cut, and after the heal recovers over a link of 60 kB/s. --control keeps its
disk.
Expected: the peer's metric equals the number of members that it lists as masked.
Got: `members` lists 1, and the metric is 0.
"""

# case: fixed K124

import os
import time

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_metric
from lifecycle import try_restart_node

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    time.sleep(1.5)
    back_up_disk(owner)
    owner.commit_changes(
        [make_upsert(f"job-{index}", "job", metadata={"token": os.urandom(400).hex()}) for index in range(6000)]
    )
    fleet.wait_for_equal_digests(20)
    if not IS_CONTROL:
        lose_disk_and_table(owner, restores_backup=True)
        # Only the start of a last survivor needs no peer.
        (owner.data_directory / "members.json").unlink(missing_ok=True)
        owner.extra_arguments.append("--bootstrap")
    fleet.cut_network([owner])
    assert try_restart_node(owner), "the owner is not ready"
    fleet.heal_network()
    fleet.drop_packets([peer], [owner], "udp length > 600 limit rate over 60 kbytes/second")
    samples = []
    for _ in range(10):
        time.sleep(1)
        listed_count = sum(member["verdict"] == "masked" for member in peer.get_json("/v1/members")["members"])
        samples.append((listed_count, int(get_metric(peer, "zroute_masked_members"))))
report_result(samples.count((1, 0)) >= 3, f"(masked members, metric) in each second: {samples}")
