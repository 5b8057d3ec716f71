"""While own changes do not fit in the table, `zroute delete` says that the instance which it deletes did not exist.

Promise: a full table may make an answer stale or fail it, but not make it wrong.
Trigger: another program fills the table's file system, and 900 leases expire. Then a running instance is deleted.
Expected: no claim that it did not exist. Got: "Deleted 0 instances; 1 did not exist" with status 0, and its route ends.
--moved first writes the id on the peer too. Got: the command refuses with "belongs to n1", and the old instance stays routed.
--control leaves the file system empty.
"""

# case: fixed K187
# case: fixed K187 -- --moved

import os
import sys

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

fleet = Fleet(2)
owner, peer = fleet.nodes
owner.table_path = mount_tmpfs(fleet.directory / "table", "16m") / "table"
with fleet:
    jobs = [
        make_upsert(f"j{index}", "job", metadata={"k": os.urandom(100).hex()}, ttl_seconds=2) for index in range(900)
    ]
    owner.commit_changes([*jobs, make_upsert("web-1", "web")])
    if "--moved" in sys.argv:
        peer.commit_changes([make_upsert("web-1", "web", address="127.0.0.3:8080")])
        fleet.wait_for_equal_digests(1)
    if not IS_CONTROL:
        fill_file_system(owner.table_path.parent)
    wait_until(lambda: peer.get_route_ids("web") and peer.get_route_ids("job") == [], 10, "the leases expire")
    result = owner.run_cli("delete", "web-1")
    output = (result.stdout + result.stderr).strip()
    is_deleted = is_true_within(lambda: (owner.name, "web-1") not in peer.get_rows("app=web"), 3)
    report_result(
        "did not exist" in output or "belongs to" in output,
        f"status {result.returncode}: {output}; deleted on the peer: {is_deleted}",
    )
