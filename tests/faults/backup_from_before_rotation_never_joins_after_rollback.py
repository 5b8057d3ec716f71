"""After a rollback and an upgrade, a data directory from before a key rotation never joins again.

Promises: S10; docs/runbook.md (Lost disk; "A server that is down meanwhile needs the final file before it can join").
Trigger: a backup, a key rotation, a rollback (to 0.2.0 with --previous), the next upgrade, and a restore of that backup.
Expected: the restored server becomes ready, and all servers route its instance.
--control leaves out the rollback.
"""

import signal
import time

import harness
from harness import BIN_DIRECTORY, Fleet, make_upsert, report_result
from key_support import rotate_key
from known_support import IS_CONTROL, is_true_within
from operator_helpers import create_backup, replace_disk
from rollback_support import roll_back_fleet

with Fleet(3) as fleet:
    observer, _, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    time.sleep(2)
    backup = create_backup(owner)
    rotate_key(fleet)
    time.sleep(2)
    if not IS_CONTROL:
        roll_back_fleet(fleet)
    harness.ZROUTE = BIN_DIRECTORY / "zroute"
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 30, "the upgrade")
    replace_disk(owner, backup)
    owner.start()
    has_joined = is_true_within(lambda: owner.is_ready() and observer.get_route_ids("web") == ["web-1"], 25)
    details = f"routes: {observer.get_route_ids('web')}, warnings: {owner.get_json('/v1/status')['warnings']}"
report_result(not has_joined, details)
