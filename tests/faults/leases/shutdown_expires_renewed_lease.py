"""Leases age while a stopping agent accepts no connection, so a graceful restart unroutes a healthy instance.

Promises: docs/guarantees.md (a stalled disk or a restart within 4 s changes no route), docs/health.md (the downtime adds
nothing to a lease's age).
Trigger: a client renews a lease of --ttl seconds (default 3) at a third of that, on a new connection each time.
The disk stalls during another client's write, and the agent gets SIGTERM and is started again at once.
Expected: the peer has the route throughout.
--control sends SIGKILL instead.
"""

# case: fixed K422

import contextlib
import signal
import sys
import threading
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from polling import sample_values

TTL_S = int(sys.argv[sys.argv.index("--ttl") + 1]) if "--ttl" in sys.argv else 3
renewal_times = []


def send_change(change, timeout_s):
    with contextlib.suppress(*REQUEST_ERRORS):
        return owner.send_request("POST", "/v1/transactions", {"changes": [change]}, timeout_s)[0] == 200


def renew_lease():
    while True:
        is_renewed = send_change(make_upsert("web-1", "web", ttl_seconds=TTL_S), 1)
        if is_renewed:
            renewal_times.append(time.monotonic())
        time.sleep(TTL_S / 3)


def restart_owner():
    owner.kill(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    stall_path.unlink()
    owner.start()


fleet = Fleet(3)
owner, peer, _ = fleet.nodes
stall_path = fleet.directory / "stall"
owner.extra_arguments = ["--disk-stall-file", stall_path]
with fleet:
    threading.Thread(target=renew_lease, daemon=True).start()
    wait_until(lambda: len(renewal_times) == 3 and peer.get_route_ids("web"), 20, "the lease is renewed")
    stall_path.touch()
    threading.Thread(target=send_change, args=(make_upsert("job-1", "job"), 30), daemon=True).start()
    time.sleep(TTL_S / 3 - 0.08)
    threading.Thread(target=restart_owner, daemon=True).start()
    samples = sample_values(lambda: peer.get_route_ids("web"), 10)
    report_result(any(ids == [] for _, ids in samples), f"(seconds since the signal, the peer's routes): {samples}")
