"""An upgrade replaces the proxies' complete table with one that lacks a healthy owner, so they lose its routes.

Promises: docs/runbook.md and docs/runbook.md (in the upgrade "proxies serve their last known routes"); with --pause
also docs/guarantees.md.
Trigger: all agents go from 0.2.0 (ZROUTE_PREVIOUS_BIN_DIR) to this release at the same moment. One server receives at
10 Mbit/s, so one owner's 100,000 rows take it over 8 s. --pause instead has few rows, and pauses the owner for 3.8 s in
its start.
--control restarts the same fleet without a change of release.
Expected: a running reader on that server always gets the owner's instance, fresh or last known.
"""

# case: fixed K134 -- --pause

import os
import signal
import sys
import threading
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from library_client import Table

PAUSES_OWNER = "--pause" in sys.argv
new_program = harness.ZROUTE
if not IS_CONTROL:
    harness.ZROUTE = Path(os.environ["ZROUTE_PREVIOUS_BIN_DIR"]) / "zroute"

with Fleet(3) as fleet:
    observer, _, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    for batch_index in range(0 if PAUSES_OWNER else 10):
        ids = (f"bulk-{batch_index}-{index}" for index in range(10_000))
        owner.commit_changes([make_upsert(row_id, "bulk", metadata={"image": os.urandom(120).hex()}) for row_id in ids])
    fleet.wait_for_equal_digests(60)
    time.sleep(3)
    table = Table(observer.table_path)
    assert table.count_fresh_routes("web") == 1

    if not PAUSES_OWNER:
        fleet.drop_packets(fleet.nodes[1:], [observer], "limit rate over 1250 kbytes/second")
    harness.ZROUTE = new_program
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()
    if PAUSES_OWNER:
        wait_until(lambda: observer.get_json("/v1/status")["alive_count"] == 3, 20, "the owner has joined")
        owner.pause()
        threading.Timer(3.8, owner.resume).start()
    failure_times_s, start_time = [], time.monotonic()
    while time.monotonic() < start_time + 30:
        if table.pick_route("web")[1] is None:
            failure_times_s.append(round(time.monotonic() - start_time, 2))
        time.sleep(0.01)
report_result(
    bool(failure_times_s),
    f"first and last pick without a route, in seconds: {failure_times_s[:1] + failure_times_s[-1:]}",
)
