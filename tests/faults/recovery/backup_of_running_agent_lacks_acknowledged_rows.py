"""A backup that is copied during writes lacks rows that were acknowledged before the copy, or has part of a transaction.

Promise: docs/runbook.md (Backup and restore).
Trigger: the only server's data directory is copied with `cp -a` under continuous writes, and each copy is restored.
Expected: each start has whole transactions, including all that were acknowledged before its copy began.
"""

# case: fixed

import shutil
import subprocess
import threading
import time

from harness import Fleet, make_upsert, report_result, wait_until

ROWS_PER_TRANSACTION = 20
acknowledged_counts = [0]
stop_event = threading.Event()


def write_transactions() -> None:
    while not stop_event.wait(0.001):
        first_index = acknowledged_counts[-1]
        node.commit_changes([make_upsert(f"i{first_index + offset}", "web") for offset in range(ROWS_PER_TRANSACTION)])
        acknowledged_counts.append(first_index + ROWS_PER_TRANSACTION)


with Fleet(1) as fleet:
    node = fleet.nodes[0]
    writer = threading.Thread(target=write_transactions)
    writer.start()
    backups = []
    for index in range(8):
        time.sleep(0.3)
        path, minimum_count = fleet.directory / f"backup-{index}", acknowledged_counts[-1]
        # `cp` reports a temporary file that the agent has renamed meanwhile.
        while subprocess.run(["cp", "-aT", node.data_directory, path]).returncode != 0:
            shutil.rmtree(path)
        backups.append((path, minimum_count))
    stop_event.set()
    writer.join()
    assert backups[-1][1] > backups[0][1], "no write was acknowledged between the backups"
    counts = []
    for path, minimum_count in backups:
        node.simulate_reboot()
        shutil.rmtree(node.data_directory)
        subprocess.run(["cp", "-a", path, node.data_directory], check=True)
        node.start()
        wait_until(node.is_ready, 30, "the restored agent is ready")
        counts.append((node.get_json("/v1/status")["row_count"], minimum_count))
has_bug = any(count < minimum_count or count % ROWS_PER_TRANSACTION for count, minimum_count in counts)
report_result(has_bug, f"restored and acknowledged row counts: {counts}")
