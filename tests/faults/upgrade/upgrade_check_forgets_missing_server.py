"""`verify` omits a server left on the earlier release once the agent has restarted, or a new server has joined.

Promises: docs/runbook.md ("A server that restarts later counts as dead until it does"; `verify` counts unchecked servers). It is K63.
Trigger: 3 of 4 agents are upgraded, and then one restarts. --join adds a new server instead. It needs ZROUTE_PREVIOUS_BIN_DIR.
--reboot upgrades with a reboot, so that no table names the members. --control neither restarts nor adds one.
Expected: `verify --all` fails or mentions an unchecked server.
"""

# case: fixed K152
# case: fixed K152 -- --reboot

import os
import signal
import sys
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, Fleet, Node, report_result

new_program, harness.ZROUTE = harness.ZROUTE, Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute"
with Fleet(4) as fleet:

    def restart_nodes(*nodes):
        for node in nodes:
            node.kill(signal.SIGTERM)
        for node in nodes:
            node.start()
        harness.wait_until(lambda: all(map(Node.is_ready, nodes)), 60)
        time.sleep(3)

    time.sleep(15)
    harness.ZROUTE = new_program
    if "--reboot" in sys.argv:
        for upgraded_node in fleet.nodes[:3]:
            upgraded_node.simulate_reboot()
    restart_nodes(*fleet.nodes[:3])
    if not IS_CONTROL:
        restart_nodes(fleet.add_node("new", "nrt") if "--join" in sys.argv else fleet.nodes[0])
    verify = fleet.nodes[0].run_cli("verify", "--all")
report_result(verify.returncode == 0 and "Not checked" not in verify.stdout, verify.stdout.splitlines()[-1])
