"""Leases stop aging while other clients' large writes keep the write queue non-empty, even if all of those are
rejected.

Promise: docs/health.md (a lease ends the route when the row is not written for ttl_seconds), P5 (a rejected update
blocks no other). docs/health.md stops the lease clock only for a stalled, full or failing disk, or a pause. Six clients
retry, without a delay, a transaction of other rows that gets 507 over_quota. The disk is idle and healthy. A row with
ttl_seconds 2 is written once.
Expected: its route ends after about 2 s. Got: it stays routed on every server for as long as the retries last.
--control: no retrying clients. --accepted: default settings, so the transaction is an accepted renewal of the other
rows.
"""

# case: fixed K50
# case: fixed K50 -- --accepted

import collections
import json
import sys
import threading
import time

from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result

CLIENT_COUNT, DURATION_S = 0 if "--control" in sys.argv else 6, 20
body = json.dumps(
    {"changes": [make_upsert(f"bulk-{index}", "bulk", ttl_seconds=600) for index in range(20_000)]}
).encode()
status_counts, is_finished = collections.Counter(), threading.Event()


def retry_write():
    while not is_finished.is_set():
        try:
            status_counts[owner.send_request("POST", "/v1/transactions", body)[0]] += 1
        except REQUEST_ERRORS:
            pass


with Fleet(2, extra_arguments=[] if "--accepted" in sys.argv else ["--max-table-rows", "10000"]) as fleet:
    owner, peer = fleet.nodes
    for _ in range(CLIENT_COUNT):
        threading.Thread(target=retry_write, daemon=True).start()
    time.sleep(0.5)
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=2)])
    start_time = time.monotonic()
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 5, "the route")
    while peer.get_route_ids("web") != [] and time.monotonic() - start_time < DURATION_S:
        time.sleep(0.05)
    routed_s = time.monotonic() - start_time
    is_finished.set()
report_result(
    routed_s > 6,
    f"a lease of 2 s was routed for {routed_s:.1f} s of at most {DURATION_S}; other writes by status: {dict(status_counts)}",
)
