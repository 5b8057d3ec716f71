"""The runbook's only rollback procedure leaves a fleet that returns to 0.1.0 without rows, and never ready.

Promise: O32 ("To roll back, install the previous package. If that release refuses the log's format, move the data directory
away and follow Lost disk", which starts with `join` and without `bootstrap`, and recovers the rows from peers).
Trigger: the upgrade from 0.1.0, then that rollback on every server, since the releases do not connect. --control saves each
server's listing first, and gives one server `bootstrap`. The script also passes if the runbook's section on 0.1.0 covers rollback.
Expected: a ready fleet with its rows. Got: no agent becomes ready, and no peer holds a row. It needs ZROUTE_OLD_BIN_DIR.
"""

import os
import re
import signal
import time
from pathlib import Path

import harness
from harness import SOURCE_DIRECTORY, Fleet, make_upsert, report_result
from operator_helpers import IS_CONTROL, becomes_true, run_checked

if re.search(
    r"roll(ing)?\s*back", (SOURCE_DIRECTORY / "docs/runbook.md").read_text().split("### Upgrade from 0.1.0")[-1], re.I
):
    report_result(False, "the runbook's section on 0.1.0 covers rollback")
new_program, old_program = harness.ZROUTE, Path(os.environ["ZROUTE_OLD_BIN_DIR"]) / "zroute"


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
        if not node.is_running():
            node.data_directory.rename(f"{node.data_directory}.moved")
            node.start(bootstrap=IS_CONTROL and node is fleet.nodes[0])
    is_ready = becomes_true(lambda: all(node.is_ready() for node in fleet.nodes), 60)
    for node, listing in zip(fleet.nodes, listings if IS_CONTROL else []):
        run_checked(node, "apply", "--replace", "-", input=listing)
    has_rows = becomes_true(lambda: len(fleet.nodes[0].get_route_ids("web") or []) == 3, 5)
report_result(not (is_ready and has_rows), f"ready within 60 s: {is_ready}; routes restored: {has_rows}")
