"""After the upgrade from 0.4.0, no since_seconds permits a revert by actor of a change from before the upgrade.

Promise: docs/api.md (History and revert): an earlier gap gets 409 unless it is older than since_seconds, which is to be
the age of the actor's first change, or more.
Trigger: no fault. A server of 0.4.0 has rotated its history, so that starts with a gap. 8 s later an actor stops an
instance, and the server is upgraded.
Expected: a revert by that actor with since_seconds=6 succeeds, as it does after a restart of 0.4.0.
--control restarts 0.4.0 instead.
"""

# case: fixed timed K1210

import contextlib
import http.client
import json
import os
import signal
import time
from pathlib import Path

import harness
from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node

CURRENT_PROGRAM = harness.ZROUTE
harness.ZROUTE = Path(os.environ["ZROUTE_0_4_0_BIN_DIR"]).resolve() / "zroute"


def get_revert_status(since_seconds: int) -> int:
    request = {"before_actor": "deploy", "since_seconds": since_seconds, "dry_run": True}
    return agent.send_request("POST", "/v1/revert", request)[0]


with Fleet(1, extra_arguments=["--history-disk-mib=1"]) as fleet:
    [agent] = fleet.nodes
    for weight in range(1, 31):
        agent.commit_changes([make_upsert(f"web-{index}", "web", weight=weight) for index in range(900)])
    assert get_revert_status(3600) == 409, "the history has no gap"
    time.sleep(8)
    with contextlib.closing(http.client.HTTPConnection(agent.ip, API_PORT, timeout=30)) as connection:
        connection.request("POST", "/v1/stop", json.dumps({"ids": ["web-0"]}), {"Zroute-Actor": "deploy"})
        assert connection.getresponse().status == 200
    assert get_revert_status(6) == 200, "0.4.0 has refused the revert"
    agent.kill(signal.SIGTERM)
    if not IS_CONTROL:
        harness.ZROUTE = CURRENT_PROGRAM
    restart_node(agent)
    time.sleep(1)
    statuses = {since_seconds: get_revert_status(since_seconds) for since_seconds in range(9)}
    report_result(200 not in statuses.values(), f"the statuses by since_seconds are {statuses}")
