"""A disk stall expires the healthy instances of a client that sends only renewals, one row after the other.

Promises: a healthy server's routes do not change because of a stalled disk (docs/guarantees.md), and renewals use neither
the network nor the disk (docs/health.md).
Trigger: a client renews three leases of 3 s in turn, every second. The disk stalls, and another client sends
`DELETE /v1/drain`, although the server is not drained. Every later renewal waits for that checkpoint.
Expected: all three routes stay. Got: two leases expire.
--control leaves the other client's request out. With --own-write the renewing client also adds a row during the stall,
which must get 507.
"""

# case: fixed K184
# case: fixed K199 -- --own-write

import contextlib
import sys
import threading
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within


def run_renewals() -> None:
    while True:
        for index in range(3):
            with contextlib.suppress(*REQUEST_ERRORS):
                owner.commit_changes([make_upsert(f"web-{index}", "web", ttl_seconds=3)])
        if "--own-write" in sys.argv and stall_path.exists():
            with contextlib.suppress(*REQUEST_ERRORS):
                statuses.add(
                    owner.send_request("POST", "/v1/transactions", {"changes": [make_upsert("job-1", "job")]})[0]
                )
        time.sleep(1)


statuses: set[int] = set()
fleet = Fleet(2)
owner, peer = fleet.nodes
stall_path = fleet.directory / "stall"
owner.extra_arguments = ["--disk-stall-file", stall_path]
with fleet:
    threading.Thread(target=run_renewals, daemon=True).start()
    wait_until(lambda: len(peer.get_route_ids("web") or []) == 3, 5, "the routes arrive")
    stall_path.touch()
    if not IS_CONTROL:
        with contextlib.suppress(TimeoutError):
            owner.send_request("DELETE", "/v1/drain", timeout_s=1)
    has_expired = is_true_within(lambda: len(peer.get_route_ids("web") or []) < 3, 8)
    has_bug = has_expired or statuses != ({507} if "--own-write" in sys.argv else set())
    report_result(
        has_bug, f"the peer's fresh routes: {peer.get_route_ids('web')}; the added row's statuses: {statuses}"
    )
