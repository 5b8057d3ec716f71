"""After an upgrade from 0.1.0 on a full tmpfs, the agent has no table file, or cannot restart.

Promises: docs/guarantees.md (a restarted agent continues from its previous table), docs/guarantees.md.
Trigger: the upgrade has no space for a second table, so the agent deletes the first. It then restarts once more.
--control leaves space.
Expected: the agent has a table file and its row, and is ready again.
"""

# case: fixed K118

import os
import signal
from pathlib import Path

import harness
from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import read_log_tail
from polling import is_true_within

new_program, old_directory = harness.ZROUTE, Path(os.environ["ZROUTE_OLD_BIN_DIR"])
harness.ZROUTE = old_directory / "zroute"
fleet = Fleet(1)
node = fleet.nodes[0]
node.table_path = mount_tmpfs(fleet.directory / "shm", "16m") / "table"
with fleet:
    node.commit_changes([make_upsert("web-1", "web")])
    node.kill(signal.SIGTERM)
    if not IS_CONTROL:
        fill_file_system(node.table_path.parent)
    harness.ZROUTE = new_program
    node.start(bootstrap=True)
    wait_until(node.is_ready, 20, "the upgraded agent is ready")
    has_file, route_ids = node.table_path.exists(), node.get_route_ids("web")
    node.kill(signal.SIGTERM)
    node.start(bootstrap=True)
    is_ready, last_line = is_true_within(node.is_ready, 10), read_log_tail(node, 1)
report_result(
    not (is_ready and has_file and route_ids == ["web-1"]),
    f"table file: {has_file}; routes: {route_ids}; after the restart: {last_line}",
)
