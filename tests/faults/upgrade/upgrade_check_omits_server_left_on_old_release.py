"""After the upgrade from 0.1.0, a server that missed its restart is neither alive nor dead, so the procedure's checks
pass.

Promises: docs/runbook.md and the runbook ("A server that restarts later counts as dead until it does"), docs/cli.md,
docs/runbook.md (verify counts unchecked servers).
Trigger: 3 of 4 agents restart with the new release. --control upgrades all 4 and then kills one. It needs
ZROUTE_OLD_BIN_DIR.
Expected: `verify --all` fails or mentions an unchecked server.
Got: "Consistent: tables agree on 3 of 3", and `members --dead` is empty. Only `status` has a warning, and it exits with
0.
"""

# case: fixed K63

import os
import signal
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, Fleet, report_result
from inspection import run_checked

new_program, harness.ZROUTE = harness.ZROUTE, Path(os.environ["ZROUTE_OLD_BIN_DIR"]) / "zroute"
with Fleet(4) as fleet:
    time.sleep(3)
    harness.ZROUTE = new_program
    upgraded_nodes = fleet.nodes if IS_CONTROL else fleet.nodes[:3]
    for node in upgraded_nodes:
        node.kill(signal.SIGTERM)
    for node in upgraded_nodes:
        node.start()
    run_checked(fleet.nodes[0], "status", "--wait", "60")
    if IS_CONTROL:
        fleet.nodes[3].kill()
    time.sleep(12)
    verify = fleet.nodes[0].run_cli("verify", "--all")
report_result(
    verify.returncode == 0 and "Not checked" not in verify.stdout,
    f"verify exits with {verify.returncode}: {verify.stdout.splitlines()[-1]}",
)
