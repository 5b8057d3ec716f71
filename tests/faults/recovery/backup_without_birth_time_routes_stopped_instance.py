"""On a file system without birth times, a restored backup counts as the original disk, and routes a stopped instance.

Promises: OPS-1 (a copy by `cp -a` is recognized), DUR-5 (an owner on an old disk routes none of its older rows while
the holders are out of reach). No document requires birth times of the file system, and the agent gives no warning.
Trigger: the data directory is on a file system without birth times, here ramfs; ext4 with inodes of 128 bytes and
NFSv3 have none either. One of three servers is cut off and misses a stop. The owner restarts from a backup and without
its table beside that server, while the holder of the stop is cut off.
Expected: the restored row is a conflict until the holder has answered.
Got: the owner and the lagging peer give a fresh route to the stopped instance.
Cause: `load_contacts` (zroute/src/agent/data_directory.rs) sets `is_copy` only if a birth time is stored. It compares
no inode number.
--control uses tmpfs, which has birth times.
"""

# case: fixed K1101

import subprocess

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, run_checked
from lifecycle import wait_for_writes
from partitions import isolate_holder, isolate_lagging_peer
from polling import is_true_within

fleet = Fleet(3, ["nrt"])
owner, lagging_peer, holder = fleet.nodes
mount_point = fleet.directory / "disk"
mount_point.mkdir()
subprocess.run(["mount", "-t", "tmpfs" if IS_CONTROL else "ramfs", "disk", mount_point], check=True)
owner.data_directory = mount_point / "data"
birth_time = int(subprocess.check_output(["stat", "--format=%W", mount_point]))
assert bool(birth_time) == IS_CONTROL, f"the file system reports the birth time {birth_time}"

with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    isolate_lagging_peer(fleet, lagging_peer)
    backup = create_backup(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    run_checked(owner, "wait", "--allow-unreachable", "1")
    replace_disk(owner, backup)
    isolate_holder(fleet, holder)
    owner.start()
    wait_for_writes(owner)
    is_routed = is_true_within(lambda: owner.get_route_ids("web") and lagging_peer.get_route_ids("web"), 20)
    report_result(is_routed, f"the answers for the stopped instance: {get_answers([owner, lagging_peer], 'web')}")
