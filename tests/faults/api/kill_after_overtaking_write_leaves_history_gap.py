"""A kill while a large transaction is applied leaves a gap in the own history, if a small write has overtaken it.

Promise: docs/api.md (History and revert): this server's history has gaps "after a power loss or a recovery from peers".
Trigger: the agent is killed while it applies the slices of a transaction of 50,000 rows, after it has acknowledged a later
write of an unrelated row. --control kills it in the same step without that write.
Expected: a revert to the version before the transaction succeeds.
Got: 409 `history_too_short`, for every earlier version.
"""

# case: fixed K1032

import http.client
import json
import sys

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node

ROW_COUNT = 50_000
ATTEMPT_COUNT = 8

with Fleet(1) as fleet:
    [owner] = fleet.nodes
    interrupted_count = 0
    for attempt_index in range(ATTEMPT_COUNT):
        to_version = owner.commit_changes([make_upsert("web-1", "web", weight=attempt_index + 1)])
        changes = [make_upsert(f"job-{index}", "job", weight=attempt_index + 1) for index in range(ROW_COUNT)]
        connection = http.client.HTTPConnection(owner.ip, API_PORT, timeout=30)
        connection.request("POST", "/v1/transactions", json.dumps({"changes": changes}))
        while (version := owner.get_json("/v1/status")["version"]) == to_version:
            pass
        if not IS_CONTROL:
            owner.commit_changes([make_upsert("web-2", "web", weight=attempt_index + 1)])
        restart_node(owner)
        connection.close()
        interrupted_count += version < to_version + ROW_COUNT
        status, body = owner.send_request("POST", "/v1/revert", {"to_version": to_version, "dry_run": True})
        if status != 200:
            report_result(True, f"attempt {attempt_index}: the revert returned {status} {body.decode()}")
    if interrupted_count == 0:
        print("no kill has interrupted the transaction")
        sys.exit(2)
    report_result(False, f"all reverts were accepted; {interrupted_count} kills followed a partly applied transaction")
