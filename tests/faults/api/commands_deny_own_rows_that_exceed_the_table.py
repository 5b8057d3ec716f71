"""After a recovery that does not fit the owner's table, `zroute stop` denies a routed instance, and `verify` passes.

Promises: docs/cli.md, docs/quarantine.md (stops pass every limit), docs/storage.md (its own reads are stale),
CHANGELOG.md, docs/runbook.md; with --verify, docs/cli.md.
Trigger: the owner loses its disk, and its table's tmpfs is now too small for its 3,000 rows. --control keeps the size.
Expected: `stop` stops the instance, and the listing fails or is complete. `verify` fails while the tables differ.
Got: "n0 has no instance with id job-5" (status 2) while the peer routes to it; `instances --node` is empty with status
0; and `verify` says "tables agree" on both servers, beside 1,000 and 3,000 rows.
"""

# case: fixed K122
# case: fixed K122 -- --verify

import os
import subprocess
import sys

from disks import lose_disk_and_table, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import try_restart_node
from polling import is_true_within

fleet = Fleet(2)
owner, peer = fleet.nodes
table_directory = mount_tmpfs(fleet.directory / "table", "16m")
owner.table_path = table_directory / "table"
with fleet:
    owner.commit_changes(
        [make_upsert(f"job-{index}", "job", metadata={"token": os.urandom(400).hex()}) for index in range(3000)]
    )
    fleet.wait_for_equal_digests(20)
    lose_disk_and_table(owner)
    if not IS_CONTROL:
        subprocess.run(["mount", "-o", "remount,size=2m", table_directory], check=True)
    assert try_restart_node(owner), "the owner is not ready"

    if "--verify" in sys.argv:
        exit_statuses = [node.run_cli("verify").returncode for node in fleet.nodes]
        row_counts = [node.get_json("/v1/status")["row_count"] for node in fleet.nodes]
        report_result(
            0 in exit_statuses and len(set(row_counts)) > 1,
            f"verify exits with {exit_statuses}, row counts {row_counts}",
        )
    result = owner.run_cli("stop", "job-5", "--timeout", "5")
    status, listing = owner.send_request("GET", f"/v1/instances?node={owner.name}")
    report_result(
        result.returncode != 0
        or (status != 503 and len(listing.splitlines()) != 3000)
        or not is_true_within(lambda: not peer.get_rows("id=job-5")[owner.name, "job-5"]["routable"], 10),
        f"the listing gets {status}; stop exits with {result.returncode}: {(result.stdout + result.stderr).strip()}",
    )
