"""The documented upgrade deletes every copy of a dead server's changes, so its restore loses a row and undoes a stop.

Promises: P1, P6, docs/guarantees.md, and docs/storage.md (no backup is needed while the fleet is up). The limit in
docs/guarantees.md needs every holder to have rebooted, purged the owner, lacked space or been loading; the runbook's
upgrade has no such precondition.
Trigger: a server is down with a failed disk while the others go from 0.2.0 (ZROUTE_PREVIOUS_BIN_DIR) to this release.
It then starts from a backup, as in "Lost disk".
--control restarts the same fleet without a change of release. --full leaves no space beside the tables.
Expected: every server routes to the instance that was started after the backup, and not to the one that was stopped.
"""

# case: fixed K133
# case: fixed K133 -- --full

import os
import signal
import sys
import time
from pathlib import Path

import harness
from disks import create_backup, fill_file_system, mount_tmpfs, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result

new_program = harness.ZROUTE
if not IS_CONTROL:
    harness.ZROUTE = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute"

fleet = Fleet(4)
*peers, owner = fleet.nodes
table_directory = mount_tmpfs(fleet.directory / "tables", "64m")
for peer in peers:
    peer.table_path = table_directory / peer.name
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    backup = create_backup(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-2"], 20, "all servers show the stop")
    replace_disk(owner, backup)
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20, "the owner is dead")
    time.sleep(2)

    if "--full" in sys.argv:
        fill_file_system(table_directory)
    harness.ZROUTE = new_program
    for node in peers:
        node.kill(signal.SIGTERM)
        node.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 40, "the peers are ready")
    owner.start()
    fleet.wait_for_all(lambda node: node.get_route_ids("web"), 40, "the owner is routed")
    time.sleep(3)
    routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
report_result(any(ids != ["web-2"] for ids in routes.values()), f"fresh routes after the restore: {routes}")
