"""The upgraded agent refuses to start on a full table of 0.2.0 that has the space for its conversion.

Promise: an agent whose rows fit can start.
Trigger: a peer's rows fill the table of 0.2.0 (ZROUTE_PREVIOUS_BIN_DIR) and its file system. The operator frees 8 KiB for
each of the two servers, and upgrades both.
Expected: the agent becomes ready. Got: it exits with "cannot grow the route table to 524288 bytes".
--control frees the whole file system.
"""

# case: fixed K401

import os
import signal
from pathlib import Path

import harness
from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import is_true_within

new_program = harness.ZROUTE
harness.ZROUTE = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute"
fleet = Fleet(2)
observer, owner = fleet.nodes
mount_point = mount_tmpfs(Path("/dev/shm/tables"), "64m")
observer.table_path = mount_point / "table"
with fleet:
    fill_file_system(mount_point)
    for index in range(1500):
        owner.commit_changes([make_upsert(f"web-{index}", "web", metadata={"image": os.urandom(40).hex()})])
    assert observer.get_json("/v1/status")["row_count"] < 1400, "the table is not full"
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    filler = mount_point / "filler"
    os.truncate(filler, 0 if IS_CONTROL else filler.stat().st_size - 16 * 1024)
    harness.ZROUTE = new_program
    for node in fleet.nodes:
        node.start()
    is_ready = is_true_within(lambda: observer.get_json("/v1/status")["ready"], 15)
    report_result(not is_ready, f"ready: {is_ready}; last log line: {observer.log_path.read_text().splitlines()[-1]}")
