"""On a stalled disk, the connections of waiting writes lock renewals out, and healthy instances expire everywhere.

Promise (docs/guarantees.md): a healthy server's routes do not change because of a stalled disk.
Trigger: a lease of 3 s is renewed every second, each time on a new connection, as `zroute put` does. The disk stalls, and
4,100 writes of other rows wait for their replies, as after 20 s at 200 writes per second with a client timeout of 30 s.
Expected: the route stays. Got: a peer's answer is fresh and empty.
--control sends 4,000 writes. --half-closed shuts down each sending side, reads the probe, and then closes every socket.
"""

# case: fixed K180
# case: fixed K180 -- --half-closed

import contextlib
import json
import resource
import socket
import sys
import threading
import time

from harness import API_PORT, IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within


def run_renewals() -> None:
    while True:
        with contextlib.suppress(*REQUEST_ERRORS):
            owner.send_request("POST", "/v1/transactions", {"changes": [make_upsert("web-1", "web", ttl_seconds=3)]})
        time.sleep(1)


def send_write(index: int) -> socket.socket:
    body = json.dumps({"changes": [make_upsert(f"job-{index}", "job")]})
    client = socket.create_connection((owner.ip, API_PORT), timeout=0.5)
    client.sendall(
        f"POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    if "--half-closed" in sys.argv:
        client.shutdown(socket.SHUT_WR)
        with contextlib.suppress(TimeoutError):
            client.recv(1)
    return client


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
fleet = Fleet(2)
owner, peer = fleet.nodes
stall_path = fleet.directory / "stall"
owner.extra_arguments = ["--disk-stall-file", stall_path]
with fleet:
    threading.Thread(target=run_renewals, daemon=True).start()
    wait_until(lambda: peer.get_route_ids("web"), 5, "the route arrives")
    stall_path.touch()
    clients = []
    for start in range(0, 4000 if IS_CONTROL else 4100, 100):
        clients += map(send_write, range(start, start + 100))
        time.sleep(0.1)
        while "--half-closed" in sys.argv and clients:
            clients.pop().close()
    has_expired = is_true_within(lambda: peer.get_route_ids("web") == [], 8)
    verdict = peer.get_json("/v1/explain/web-1")["instances"][0]["verdict"]
    report_result(has_expired, f"web-1 is {verdict} on the peer, while {len(clients)} clients wait")
