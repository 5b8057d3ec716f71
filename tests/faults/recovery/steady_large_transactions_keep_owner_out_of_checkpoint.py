"""Steady transactions of over 1,000 changes restart the checkpoint's copy of their owner for ever, so it lacks old rows.

Promises: P1 (after an empty disk, the owner recovers what its peers hold, also after their reboots) and docs/storage.md
(the checkpoint is about 1 s behind, and writes about 70 bytes for each change).
Trigger: an owner has 200,000 rows, and rewrites 4,000 of them twice a second, within the write limits. A peer joins, and
has all rows for 20 s. Then both lose power, and the owner its disk.
Expected: the owner recovers the 196,000 rows that have not changed since before the peer's join.
Got: it recovers none of those. Each transaction has discarded the copy in progress, and the file has grown without a bound.
--restart restarts a peer that has a complete checkpoint. The new file then fills half of its disk, and replaces that one.
--control sends the same changes in transactions of 1,000.
"""

# case: fixed timed K1003
# case: fixed timed K1003 -- --restart

import json
import os
import signal
import sys
import threading
import time

from disks import mount_tmpfs, replace_disk
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import get_member
from workloads import start_thread

ROW_COUNT, CHANGED_ROW_COUNT = 200_000, 4000
TRANSACTION_SIZE = 1000 if IS_CONTROL else CHANGED_ROW_COUNT
WRITE_INTERVAL_S = 0.5
IS_RESTART = "--restart" in sys.argv


def encode_transactions(row_count, transaction_size):
    for start in range(0, row_count, transaction_size):
        indexes = range(start, start + transaction_size)
        changes = [make_upsert(f"web-{index}", "web", metadata={"key": os.urandom(450).hex()}) for index in indexes]
        yield json.dumps({"changes": changes})


def commit_transactions(node, bodies):
    for body in bodies:
        status, response = node.send_request("POST", "/v1/transactions", body)
        assert status == 200, f"a write has returned {status}: {response[:200]!r}"


def rewrite_rows(node, end_event):
    revisions = [list(encode_transactions(CHANGED_ROW_COUNT, TRANSACTION_SIZE)) for _ in range(2)]
    while not end_event.wait(WRITE_INTERVAL_S):
        revisions.reverse()
        commit_transactions(node, revisions[0])


def get_row_count(node, owner):
    return get_member(node, owner.name).get("row_count")


with Fleet(1, ["nrt"]) as fleet:
    owner, holder = fleet.nodes[0], fleet.add_node("n1", "nrt")
    commit_transactions(owner, encode_transactions(ROW_COUNT, 20_000))
    if IS_RESTART:
        holder.data_directory = mount_tmpfs(fleet.directory / "disk", "1000m") / "data"
        holder.start()
        wait_until(holder.is_ready, 30, "the peer is ready")
        time.sleep(10)
        holder.kill(signal.SIGTERM)
    end_event = threading.Event()
    writer = start_thread(rewrite_rows, owner, end_event)
    holder.start()
    wait_until(lambda: holder.is_ready() and get_row_count(holder, owner) == ROW_COUNT, 30, "the peer has all rows")
    time.sleep(20)
    assert writer.is_alive(), "the writes have ended"
    warnings = holder.get_json("/v1/status")["warnings"]
    holder.kill()
    holder.table_path.unlink()
    checkpoint_mib = sum(path.stat().st_size for path in holder.data_directory.glob("checkpoint.*")) >> 20
    end_event.set()
    writer.join()
    replace_disk(owner, None)
    holder.start()
    owner.start()
    fleet.wait_for_all(Node.is_ready, 40, "both are ready")
    time.sleep(3)
    row_count = get_row_count(owner, owner)
    report_result(
        row_count != ROW_COUNT,
        f"the owner has {row_count} of {ROW_COUNT} rows; the checkpoint had {checkpoint_mib} MiB; warnings: {warnings}",
    )
