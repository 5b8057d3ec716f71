"""After the upgrade from 0.3.0, a `starting` row whose check has never passed counts as passing, and its promotion is routed.

Promise: docs/health.md (Checks): a row that becomes `starting` or `running` is `unhealthy` until its first check passes.
Trigger: a fleet of 0.3.0 (ZROUTE_0_3_0_BIN_DIR), which does not check `starting` rows, has one whose instance accepts
connections and never responds. All agents restart with this release. The client promotes the row once `explain` has
`"check_passes": true`, as documented. --control writes the row after the upgrade.
Expected: `check_passes` stays false, and the instance is never routed.
Got: it is true at once, and the instance is a fresh route on every server until two attempts have timed out.
"""

# case: fixed K1055

import os
import signal
import socket
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked
from lifecycle import start_nodes
from polling import is_true_within, measure_wait

CHECK = {"type": "http", "path": "/health", "interval_seconds": 10}

listener = socket.create_server(("127.0.0.2", 8080), backlog=128)
new_program, harness.ZROUTE = harness.ZROUTE, Path(os.environ["ZROUTE_0_3_0_BIN_DIR"]) / "zroute"
with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    starting_row = make_upsert("web-1", "web", "starting", check=CHECK)
    if not IS_CONTROL:
        owner.commit_changes([starting_row])
    time.sleep(2)
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    harness.ZROUTE = new_program
    start_nodes(*fleet.nodes)
    if IS_CONTROL:
        owner.commit_changes([starting_row])
    if not is_true_within(lambda: owner.get_json("/v1/explain/web-1")["instances"][0]["check_passes"], 12):
        report_result(False, "check_passes has stayed false")
    owner.commit_changes([make_upsert("web-1", "web", check=CHECK)])
    run_checked(owner, "wait")
    route_ids = observer.get_route_ids("web")
    routed_s = measure_wait(lambda: observer.get_route_ids("web") == [], 30)
    report_result(True, f"check_passes was true, and {observer.name} had the routes {route_ids} for {routed_s:.1f} s")
