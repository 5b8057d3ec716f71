"""After the upgrade from 0.3.0, the history lists old changes as if they had just happened, without actors or a gap.

Promise: docs/api.md (History and revert): `time` is when this agent applied the change, a gap marks where changes may be
missing, and `before_actor` gets 409 after a gap "such as the start of the history".
Trigger: an agent of 0.3.0 (ZROUTE_0_3_0_BIN_DIR) stores a row and its stop, and restarts with this release 12 s later.
--control runs this release from the start.
Expected: `since_seconds=6` lists no change.
Got: it lists both changes, with the time of the upgrade.
"""

# case: fixed K1056

import json
import os
import signal
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import start_nodes

new_program = harness.ZROUTE
if not IS_CONTROL:
    harness.ZROUTE = Path(os.environ["ZROUTE_0_3_0_BIN_DIR"]) / "zroute"
with Fleet(1) as fleet:
    [owner] = fleet.nodes
    for state in ("running", "stopped"):
        owner.commit_changes([make_upsert("web-1", "web", state)])
    write_time = time.strftime("%H:%M:%S", time.gmtime())
    time.sleep(12)
    owner.kill(signal.SIGTERM)
    harness.ZROUTE = new_program
    start_nodes(owner)
    lines = map(json.loads, owner.send_request("GET", "/v1/history?since_seconds=6")[1].splitlines())
    change_times = [line["time"] for line in lines if "id" in line]
    report_result(bool(change_times), f"the writes were at {write_time}; the last 6 s have the changes {change_times}")
