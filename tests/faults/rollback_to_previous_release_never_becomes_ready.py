"""A fleet that follows the runbook's rollback to an earlier release must become ready with its rows.

Trigger: the upgrade from 0.1.0, or with --previous from 0.2.0, and then the runbook's commands on every server.
Expected: all agents are ready within 60 s, without `bootstrap`, and 5 s later route to all instances, also after a second
upgrade.
"""

import signal
import time

import harness
from harness import Fleet, make_upsert, report_result
from operator_helpers import becomes_true
from rollback_support import OLD_PROGRAM, roll_back_fleet

NEW_PROGRAM = harness.ZROUTE


def upgrade_fleet(fleet: Fleet) -> None:
    harness.ZROUTE = NEW_PROGRAM
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()


def has_all_routes(fleet: Fleet) -> bool:
    return all(node.is_ready() and len(node.get_route_ids("web") or []) == 3 for node in fleet.nodes)


harness.ZROUTE = OLD_PROGRAM
with Fleet(3) as fleet:
    for node in fleet.nodes:
        node.commit_changes([make_upsert(f"web-{node.name}", "web")])
    time.sleep(3)
    upgrade_fleet(fleet)
    assert becomes_true(lambda: has_all_routes(fleet), 40)
    roll_back_fleet(fleet)
    is_restored = becomes_true(lambda: has_all_routes(fleet), 5)
    upgrade_fleet(fleet)
    is_upgraded = becomes_true(lambda: has_all_routes(fleet), 40)
report_result(
    not (is_restored and is_upgraded), f"routes after the rollback: {is_restored}; after an upgrade: {is_upgraded}"
)
