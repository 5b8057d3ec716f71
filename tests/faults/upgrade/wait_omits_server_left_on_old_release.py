"""A wait for a new instance is complete while a server that has missed the upgrade from 0.1.0 has no route to it.

Promise: docs/deployment.md ("`--wait` exits with 0 once the lookups of every server show the write").
Trigger: 3 of 4 agents of 0.1.0 restart with the new release. --control upgrades all 4. It needs ZROUTE_OLD_BIN_DIR.
Expected: `put --wait` exits with 1, as `verify` does.
Got: "Complete: lookups show the write on 3 of 3 servers".
"""

# case: fixed K650

import os
import signal
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, Fleet, report_result
from inspection import run_checked

new_program, harness.ZROUTE = harness.ZROUTE, Path(os.environ["ZROUTE_OLD_BIN_DIR"]) / "zroute"
with Fleet(4) as fleet:
    owner, last_node = fleet.nodes[0], fleet.nodes[3]
    time.sleep(3)
    harness.ZROUTE = new_program
    upgraded_nodes = fleet.nodes if IS_CONTROL else fleet.nodes[:3]
    for node in upgraded_nodes:
        node.kill(signal.SIGTERM)
    for node in upgraded_nodes:
        node.start()
    run_checked(owner, "status", "--wait", "60")
    result = owner.run_cli("put", "web-1", "--app", "web", "--address", "127.0.0.2:8080", "--wait")
    routes = last_node.get_route_ids("web")
report_result(
    result.returncode == 0 and routes != ["web-1"],
    f"exit status {result.returncode}: {result.stdout.splitlines()[-1]} {last_node.name} has the routes {routes}",
)
