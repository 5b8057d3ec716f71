"""After one disk loss, a restart that follows two unsaved health verdicts makes the recovery delete the lost rows
everywhere.

Promises: after an old disk "the owner recovers what its peers hold" (P1, crates/zroute-proto/README.md,
docs/storage.md); it "may restart any number of times before it reaches a peer" (CHANGELOG.md); a full disk fails only
that server's writes (docs/guarantees.md).
Trigger: n0 starts from a backup while n2, the only holder, is cut off. Its disk is full while one instance's check
fails and passes again. It restarts.
Expected: after the heal all nodes have the 20 acknowledged rows, which n2 held throughout. No client has deleted any
row.
Got: n0 takes the superseded verdict in its table for a possible delete, drops the 20 rows, and n1 and n2 follow.

--control leaves the disk with free space. --no-restart leaves out the restart.
"""

# case: fixed K23

import shutil
import socket
import sys
import time

from disks import fill_file_system, mount_tmpfs, release_file_system, replace_directory
from harness import Fleet, make_upsert, report_result, wait_until
from lifecycle import wait_for_writes
from partitions import isolate_holder, isolate_lagging_peer


def wait_for_verdict(is_routable: bool) -> None:
    wait_until(
        lambda: bool(owner.get_json("/v1/routes/checked?stale=true")["routes"]) == is_routable,
        20,
        "the verdict changes",
    )


fleet = Fleet(3)
owner, lagging_peer, holder = fleet.nodes
disk = mount_tmpfs(fleet.directory / "disk", "16m")
owner.data_directory = disk / "data"
listener = socket.create_server(("127.0.0.2", 8080), backlog=1024)
with fleet:
    owner.commit_changes([make_upsert("checked-1", "checked", check={"type": "tcp"})])
    wait_for_verdict(True)
    time.sleep(1)
    shutil.copytree(owner.data_directory, fleet.directory / "backup", ignore=shutil.ignore_patterns("*.tmp"))
    isolate_lagging_peer(fleet, lagging_peer)
    owner.commit_changes([make_upsert(f"web-{index}", "web") for index in range(20)])
    wait_until(lambda: len(holder.get_route_ids("web") or []) == 20, 20, "the holder routes the 20 rows")

    owner.kill()
    owner.table_path.unlink()
    replace_directory(owner.data_directory, fleet.directory / "backup")
    isolate_holder(fleet, holder)
    owner.start()
    wait_for_writes(owner)
    assert not owner.get_rows("app=web"), "the owner has recovered too early"
    # The holder has not answered, so the inherited row is routed only after a write.
    owner.commit_changes([make_upsert("checked-1", "checked", check={"type": "tcp"})])
    wait_for_verdict(True)
    if "--control" not in sys.argv:
        fill_file_system(disk)
        # The log's last page still has space, so only a larger write meets the full disk.
        owner.send_request(
            "POST",
            "/v1/transactions",
            {"changes": [make_upsert(f"refused-{index * 7919 % 10007}", "refused") for index in range(5000)]},
        )
    listener.close()
    wait_for_verdict(False)
    listener = socket.create_server(("127.0.0.2", 8080), backlog=1024)
    wait_for_verdict(True)
    if "--no-restart" not in sys.argv:
        owner.kill(15)
        release_file_system(disk)
        owner.start()
    release_file_system(disk)
    fleet.heal_network()
    fleet.wait_for_all(lambda node: node.is_ready(), 40, "all nodes are ready")
    fleet.wait_for_equal_digests(40)
    row_counts = {node.name: len(node.get_rows("app=web")) for node in fleet.nodes}
    report_result(set(row_counts.values()) != {20}, f"rows of the 20 that were acknowledged, by node: {row_counts}")
