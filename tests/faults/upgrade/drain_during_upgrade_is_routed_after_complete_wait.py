"""A drain that 0.3.0 accepts during the upgrade is missing on the peers for seconds, while `zroute wait` reports it as shown.

Promises: docs/api.md (Waiting for a write: every member's lookups show "that server's changes and its drain state");
docs/runbook.md (Upgrade from 0.3.0 or earlier: the restart "keeps every row, version, drain and mute").
Trigger: no fault. All agents of 0.3.0 (ZROUTE_0_3_0_BIN_DIR) restart with this release within 1 s. The last one accepts a
drain in that second. --late restarts it 10 s after the others. --control drains it before the first restart.
Expected: once `zroute wait` exits with 0 on the drained server, no peer routes to it.
Got: peers give fresh routes to its instance for seconds after that.
"""

# case: fixed K1054

import os
import signal
import sys
import time
from pathlib import Path

import harness
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import measure_wait

ATTEMPT_COUNT = 3

new_program = harness.ZROUTE
for attempt_index in range(ATTEMPT_COUNT):
    harness.ZROUTE = Path(os.environ["ZROUTE_0_3_0_BIN_DIR"]) / "zroute"
    with Fleet(6) as fleet:
        *peers, owner = fleet.nodes
        owner.commit_changes([make_upsert("web-1", "web")])
        if IS_CONTROL:
            run_checked(owner, "drain")
        time.sleep(3)
        harness.ZROUTE = new_program
        for node in peers:
            node.process.send_signal(signal.SIGTERM)
        for node in peers:
            node.kill(signal.SIGTERM)
            node.start()
        assert owner.send_request("PUT", "/v1/drain")[0] == 200
        time.sleep(10 if "--late" in sys.argv else 0.5)
        owner.kill(signal.SIGTERM)
        owner.start()
        wait_until(owner.is_ready, 30, f"{owner.name} is ready")
        assert owner.get_json("/v1/status")["drained"]
        output = run_checked(owner, "wait").strip()
        if routing_names := [node.name for node in peers if node.get_route_ids("web")]:
            routed_s = measure_wait(lambda: not any(node.get_route_ids("web") for node in peers), 60)
            report_result(
                True, f"attempt {attempt_index}: after {output!r}, {routing_names} route to web-1, for {routed_s} s"
            )
report_result(False, f"no peer has routed to the drained server in {ATTEMPT_COUNT} attempts")
