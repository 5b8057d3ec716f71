"""With retained sockets, a restarting agent answers SERVFAIL within its first 5 s, and Caddy fails requests.

Promise: during a restart, requests wait in the retained sockets until the agent is ready, or for 5 s after its start
(docs/deployment.md), so Caddy fails no request (docs/proxies.md).
Trigger: the agent is unresponsive for 2.5 s, is killed, and starts again 0.5 s later (RestartSec). An unrelated server
has just died, so that the start takes 3 s.
Expected: no SERVFAIL and no failed request, since the agent is ready within 5 s of its start.
Got: SERVFAIL and 503 from 2 s after the start until it is ready. The DNS threads wait only if the table is stale when
they start; the previous table is fresh then, and expires later.
--control stays unresponsive for 5.5 s: that longer outage fails no request.
"""

# case: fixed K70

import socket
import sys
import threading
import time

from connectors_support import (
    SocketUnit,
    count_failures,
    create_fleet,
    record_load,
    start_backend,
    start_proxy,
    write_instances,
)
from harness import report_result, wait_until

QUERY = b"\0\1\0\0\0\1\0\0\0\0\0\0\x08checkout\x06zroute\x08internal\0\0\1\0\1"
SERVFAIL = 2
failure_times = []


def record_server_failures() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        while True:
            client.sendto(QUERY, ("127.0.0.1", 8600))
            if client.recv(512)[3] & 15 == SERVFAIL:
                failure_times.append(time.monotonic())
            time.sleep(0.02)


fleet = create_fleet(["nrt", "nrt", "syd", "syd"])
node, owner, unrelated_owner, _ = fleet.nodes
socket_unit = SocketUnit(node)
with fleet:
    start_backend()
    write_instances(owner, [0, 1])
    write_instances(unrelated_owner, [2], app="unrelated")
    start_proxy(fleet, "caddy")
    with record_load("caddy", 2, 0.01) as responses:
        node.pause()
        time.sleep(5.5 if "--control" in sys.argv else 2.5)
        node.kill()
        unrelated_owner.kill()
        time.sleep(0.5)
        node.start()
        start_time = time.monotonic()
        threading.Thread(target=record_server_failures, daemon=True).start()
        ready_time_s = wait_until(node.is_ready, 4.8, "the agent is ready within 5 s")
        time.sleep(1)
    period = (
        f"from {failure_times[0] - start_time:.1f} to {failure_times[-1] - start_time:.1f} s"
        if failure_times
        else "never"
    )
    failures = count_failures(responses)
    report_result(
        bool(failure_times or failures),
        f"ready {ready_time_s:.1f} s after the start; SERVFAIL {period}; "
        f"Caddy's failures by status: {failures} of {len(responses)}",
    )
