"""A wait gets 400 for the version that a repeated write has just returned, so `put --wait` exits with 1 on a healthy fleet.

Promises: docs/api.md (Waiting for a write: `version` is "the version that a write or a drain has returned"; Writes:
"Repeating a write is safe").
Trigger: no fault. A client repeats an unchanged row and waits for it, as a lease's renewal does, while the agent applies
another client's transaction of 50,000 rows. --control changes the row in each write.
Expected: 200 with `complete`.
Got: 400, "this node has committed no version above ...". The repeat returns the last version of the unapplied transaction.
"""

# case: fixed K1033

import json
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, make_upsert, report_result

ROW_COUNT = 50_000
ATTEMPT_COUNT = 5

with Fleet(2) as fleet, ThreadPoolExecutor(1) as executor:
    owner, wait_count = fleet.nodes[0], 0
    for attempt_index in range(ATTEMPT_COUNT):
        changes = [make_upsert(f"job-{index}", "job", weight=attempt_index + 1) for index in range(ROW_COUNT)]
        large_write = executor.submit(owner.send_request, "POST", "/v1/transactions", json.dumps({"changes": changes}))
        while not large_write.done():
            wait_count += 1
            version = owner.commit_changes([make_upsert("web-1", "web", weight=wait_count if IS_CONTROL else 1)])
            # A timeout of 0 keeps the client from waiting until the transaction is applied.
            status, body = owner.send_request("GET", f"/v1/propagation?version={version}&timeout_seconds=0")
            if status != 200:
                report_result(True, f"the write returned version {version}, and its wait {status} {body.decode()}")
        assert large_write.result()[0] == 200
    report_result(False, f"all {wait_count} waits were accepted")
