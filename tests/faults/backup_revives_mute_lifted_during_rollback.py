"""A backup revives a mute that was set and lifted during a rollback, although every peer keeps running.

Promise: docs/runbook.md (Lost disk): "The agent recovers up to 64 mutes from its peers"; the fix of K412.
Trigger: a server has once muted and unmuted an owner. The fleet rolls back to 0.1.0, or with --previous to 0.2.0, where
the server is backed up during another mute, which is then lifted. After the next upgrade the backup is restored.
Expected: the server routes to that owner.
--control omits the mute before the rollback.
"""

import signal
import time

import harness
from harness import BIN_DIRECTORY, Fleet, Node, make_upsert, report_result, wait_until
from operator_helpers import IS_CONTROL, becomes_true, create_backup, replace_disk, run_checked
from rollback_support import roll_back_fleet

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    if not IS_CONTROL:
        run_checked(observer, "mute", owner.name)
        run_checked(observer, "unmute", owner.name)
    roll_back_fleet(fleet)
    wait_until(lambda: observer.run_cli("mute", owner.name).returncode == 0, 10)
    backup = create_backup(observer)
    run_checked(observer, "unmute", owner.name)
    harness.ZROUTE = BIN_DIRECTORY / "zroute"
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()
    fleet.wait_for_all(Node.is_ready, 40)
    wait_until(lambda: observer.get_route_ids("web") == ["web-1"], 10, "the owner is routed after the upgrade")
    time.sleep(2)
    replace_disk(observer, backup)
    (observer.data_directory / "members.json").unlink()
    observer.start()
    wait_until(observer.is_ready, 40)
    is_routed = becomes_true(lambda: observer.get_route_ids("web") == ["web-1"], 5)
    routes, warnings = observer.get_route_ids("web"), observer.get_json("/v1/status")["warnings"]
report_result(not is_routed, f"fresh routes after the restore: {routes}; warnings: {warnings}")
