"""A fleet that follows the runbook's rollback to an earlier release must become ready with its rows.

Trigger: the upgrade from 0.1.0 (ZROUTE_OLD_BIN_DIR), then the rollback on every server. That release refuses the log, so the
procedure saves each server's listing, moves the data directories away, and gives one server `bootstrap`.
--previous returns to 0.2.0 (ZROUTE_PREVIOUS_BIN_DIR), which needs the same procedure.
Expected: every agent is ready and routes to all instances.
"""

import os
import signal
import sys
import time
from pathlib import Path

import harness
from harness import Fleet, make_upsert, report_result
from operator_helpers import becomes_true, run_checked

IS_PREVIOUS = "--previous" in sys.argv
new_program = harness.ZROUTE
old_program = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR" if IS_PREVIOUS else "ZROUTE_OLD_BIN_DIR"]) / "zroute"


def restart_fleet(fleet, program):
    harness.ZROUTE = program
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()


harness.ZROUTE = old_program
with Fleet(3) as fleet:
    for node in fleet.nodes:
        node.commit_changes([make_upsert(f"web-{node.name}", "web")])
    time.sleep(3)
    restart_fleet(fleet, new_program)
    fleet.wait_for_all(lambda node: len(node.get_route_ids("web") or []) == 3, 40)
    listings = [run_checked(node, "instances", "--node", node.name, "--json") for node in fleet.nodes]

    restart_fleet(fleet, old_program)
    time.sleep(3)
    for node in fleet.nodes:
        node.kill()
        node.data_directory.rename(f"{node.data_directory}.moved")
        node.start(bootstrap=node is fleet.nodes[0])
    is_ready = becomes_true(lambda: all(node.is_ready() for node in fleet.nodes), 60)
    for node, listing in zip(fleet.nodes, listings):
        run_checked(node, "apply", "--replace", "-", input=listing)
    has_rows = becomes_true(lambda: all(len(node.get_route_ids("web") or []) == 3 for node in fleet.nodes), 5)
report_result(not (is_ready and has_rows), f"ready within 60 s: {is_ready}; routes restored: {has_rows}")
