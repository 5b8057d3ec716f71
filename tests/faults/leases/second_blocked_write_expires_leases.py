"""Two writes that the disk blocks in turn expire the leases of their sequential client, although nobody else renews.

Promises: a healthy server's routes do not change because of a stalled disk (docs/guarantees.md). While the disk blocks a
write for over 250 ms, the server's other leases do not age (docs/health.md).
Trigger: the only client renews a lease of 3 s, adds two rows in two requests, and renews again. The disk blocks the first
request for 5 s and the second for 3 s. The client is idle for under 0.1 s in total.
Expected: the route stays. Got: it expires during the second request, which replaces the first one's blocked period.
--retry has one stall of 8 s, and a client that repeats its write after a timeout of 2 s.
--control blocks the first request for 8 s, and not the second.
"""

# case: open-strict K199

import contextlib
import sys
import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import sample_values

LEASED_ROW = make_upsert("web-1", "web", ttl_seconds=3)
HAS_RETRIES = "--retry" in sys.argv


def run_client() -> None:
    owner.commit_changes([LEASED_ROW])
    for index, stall_s in enumerate([8] if HAS_RETRIES else [8, 0] if IS_CONTROL else [5, 3]):
        stall_path.touch()
        threading.Timer(stall_s, stall_path.unlink).start()
        status, body = None, {"changes": [make_upsert(f"job-{index}", "job")]}
        while status != 200:
            with contextlib.suppress(TimeoutError):
                status, _ = owner.send_request("POST", "/v1/transactions", body, 2 if HAS_RETRIES else 30)
    while True:
        with contextlib.suppress(OSError):
            owner.commit_changes([LEASED_ROW])
        time.sleep(1)


fleet = Fleet(2)
owner, peer = fleet.nodes
stall_path = fleet.directory / "stall"
owner.extra_arguments = ["--disk-stall-file", stall_path]
with fleet:
    owner.commit_changes([LEASED_ROW])
    wait_until(lambda: peer.get_route_ids("web"), 5, "the route arrives")
    threading.Thread(target=run_client, daemon=True).start()
    samples = sample_values(lambda: peer.get_route_ids("web"), 10)
    report_result(any(routes == [] for _, routes in samples), f"the peer's fresh routes by time: {samples}")
