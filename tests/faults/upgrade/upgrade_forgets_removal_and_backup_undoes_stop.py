"""The upgrade from 0.2.0 forgets removals, so a removed server's outdated backup routes a stopped instance again.

Promises: P6; docs/guarantees.md (the rows of a removed server that returns from an outdated backup are unroutable).
Trigger: a dead server is removed, and the fleet is upgraded. The server returns on this release with a backup from
before a stop, without its table and without a reboot. --control upgrades before the removal.
Expected: the stopped instance is no route. It needs ZROUTE_PREVIOUS_BIN_DIR.
"""

# case: fixed K211

import os
import signal
import time
from pathlib import Path

import harness
from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked

NEW_PROGRAM = harness.ZROUTE


def upgrade_running_nodes(fleet: Fleet) -> None:
    harness.ZROUTE = NEW_PROGRAM
    nodes = fleet.get_running_nodes()
    for node in nodes:
        node.kill(signal.SIGTERM)
    for node in nodes:
        node.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 30)


harness.ZROUTE = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute"
with Fleet(4) as fleet:
    observer, owner = fleet.nodes[0], fleet.nodes[3]
    owner.commit_changes([make_upsert("web-1", "web")])
    backup = create_backup(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    fleet.wait_for_equal_digests(10)
    replace_disk(owner, backup)
    (owner.data_directory / "members.json").unlink(missing_ok=True)
    time.sleep(10)
    if IS_CONTROL:
        upgrade_running_nodes(fleet)
    run_checked(observer, "member", "remove", owner.name)
    time.sleep(3)
    if not IS_CONTROL:
        upgrade_running_nodes(fleet)
    owner.start()
    wait_until(owner.is_ready, 30)
    time.sleep(3)
    routes = [node.get_route_ids("web") for node in fleet.nodes]
report_result(any(routes), f"web-1 was stopped; fresh routes: {routes}")
