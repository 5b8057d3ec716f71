"""After the upgrade from 0.2.0, a server that has written nothing since its last start stays masked until it writes.

Promises: P8; docs/guarantees.md (a healthy server's routes stay).
Trigger: one server writes a row and restarts, and the others write nothing. All are upgraded with their tables.
Expected: 9 s later every server routes to the row, and gives a fresh empty answer for another app. It needs ZROUTE_PREVIOUS_BIN_DIR.
"""

# case: fixed K741

import os
import signal
import time
from pathlib import Path

import harness
from harness import BIN_DIRECTORY, Fleet, Node, make_upsert, report_result
from lifecycle import restart_node

harness.ZROUTE = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute"
with Fleet(4) as fleet:
    fleet.nodes[0].commit_changes([make_upsert("web-1", "web")])
    restart_node(fleet.nodes[0])
    time.sleep(2)
    harness.ZROUTE = BIN_DIRECTORY / "zroute"
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()
    fleet.wait_for_all(Node.is_ready, 40)
    time.sleep(9)
    answers = [(node.get_route_ids("web"), node.get_route_ids("absent")) for node in fleet.nodes]
report_result(any(answer != (["web-1"], []) for answer in answers), f"fresh routes of both apps: {answers}")
