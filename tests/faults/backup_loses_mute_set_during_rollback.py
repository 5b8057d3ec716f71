"""A mute that was set during a rollback is not recovered after a restore, although every peer holds it.

Promise: docs/runbook.md (Lost disk): "The agent recovers up to 64 mutes from its peers"; the fix of K322.
Trigger: a server mutes and unmutes an owner, and is backed up. The fleet rolls back to 0.1.0, or with --previous to
0.2.0, where the server mutes the owner. After the next upgrade its backup is restored while all peers run.
Expected: the server has no route to the muted owner.
--control sets the mute after the upgrade.
"""

import signal
import time

import harness
from harness import BIN_DIRECTORY, Fleet, Node, make_upsert, report_result, wait_until
from operator_helpers import IS_CONTROL, create_backup, replace_disk, run_checked
from rollback_support import roll_back_fleet

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    run_checked(observer, "mute", owner.name)
    run_checked(observer, "unmute", owner.name)
    backup = create_backup(observer)
    roll_back_fleet(fleet)
    if not IS_CONTROL:
        wait_until(lambda: observer.run_cli("mute", owner.name).returncode == 0, 10)
    harness.ZROUTE = BIN_DIRECTORY / "zroute"
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()
    fleet.wait_for_all(Node.is_ready, 40)
    if IS_CONTROL:
        run_checked(observer, "mute", owner.name)
    wait_until(lambda: observer.get_route_ids("web") == [], 10, "the mute is in effect after the upgrade")
    time.sleep(3)
    replace_disk(observer, backup)
    observer.start()
    wait_until(observer.is_ready, 40)
    time.sleep(2)
    routes, warnings = observer.get_route_ids("web"), observer.get_json("/v1/status")["warnings"]
    assert routes is not None, "the table is stale"
report_result(routes != [], f"fresh routes to the muted owner after the restore: {routes}; warnings: {warnings}")
