"""Peers with a full table tell an owner with a lost disk that they hold its rows, but never send them, so it is never ready.

Promises: docs/guarantees.md (P1: after an old or empty disk, the owner recovers what its peers hold), docs/runbook.md.
Trigger: the table file system of both peers is full, so a rewrite of the owner's 1,000 rows waits there. The owner then loses
its disk and its table.
Expected: within 40 s the owner is ready with the rewritten rows, and all tables are equal once there is space.
--control leaves that file system empty. --large has 30,000 rows, so that the rewrite is applied in part and needs several pages.
--backup restores a disk that lacks only the rewrite.
"""

# case: fixed K144
# case: fixed K144 -- --large
# case: fixed K144 -- --backup

import json
import sys
import time

from disks import create_backup, fill_file_system, mount_tmpfs, release_file_system, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_metric
from polling import is_true_within

ROW_COUNT, BATCH_SIZE = (30_000, 2000) if "--large" in sys.argv else (1000, 10)


def make_web_rows(weight: int) -> list[dict]:
    return [
        make_upsert(
            f"web-{index}",
            "web",
            weight=weight,
            metadata={"release": "r" * 200 + (f"{index}" if "--large" in sys.argv and weight == 50 else "")},
        )
        for index in range(ROW_COUNT)
    ]


def count_applied_changes() -> float:
    return sum(get_metric(peer, "zroute_applied_changes_total") for peer in peers)


fleet = Fleet(3)
owner, *peers = fleet.nodes
table_directory = mount_tmpfs(fleet.directory / "tables", "64m")
for peer in peers:
    peer.table_path = table_directory / peer.name
with fleet:
    # Small transactions reserve little, so they leave no free space inside the table file.
    for start in range(0, ROW_COUNT, BATCH_SIZE):
        owner.commit_changes(make_web_rows(100)[start : start + BATCH_SIZE])
    fleet.wait_for_equal_digests(20)
    backup = create_backup(owner) if "--backup" in sys.argv else None
    rewrite, applied_count = json.dumps({"changes": make_web_rows(50)}).encode(), count_applied_changes()
    if not IS_CONTROL:
        fill_file_system(table_directory)
    assert owner.send_request("POST", "/v1/transactions", rewrite)[0] == 200
    time.sleep(3)
    # A peer that has measured its capacity since the file system filled refuses this much growth, and keeps no copy.
    assert "--large" not in sys.argv or count_applied_changes() > applied_count, "no peer has a part of the rewrite"
    replace_disk(owner, backup)
    start_time = time.monotonic()
    owner.start()
    is_ready = is_true_within(owner.is_ready, 40)
    duration_s, status = time.monotonic() - start_time, owner.get_json("/v1/status")
    row_count = sum(row["weight"] == 50 for row in (owner.get_rows() or {}).values())
    release_file_system(table_directory)
    is_equal = is_true_within(lambda: len({node.get_json("/v1/status")["digest"] for node in fleet.nodes}) == 1, 20)
report_result(
    not (is_ready and row_count == ROW_COUNT and is_equal),
    f"ready: {is_ready} after {duration_s:.0f} s; {row_count} rewritten rows; equal: {is_equal}; {status['warnings']}",
)
