"""Leases of running instances expire while their punctual renewal waits inside the agent for another client's upload.

Promise (P5, docs/guarantees.md, docs/health.md): a lease ends only if its row is not written for `ttl_seconds`, and one
client's update blocks no other.
Trigger: no fault. An orchestrator renews 12,000 leases of 5 s each second, in one request of 1.3 MiB. Another client
streams a transaction of 1.1 MiB with chunked encoding, and takes 8 s for it, well within the API's limits.
Expected: the app keeps its routes. Got: all leases expire, and peers give a fresh empty answer. A chunked body above 1
MiB takes the whole budget of 64 MiB, and the lease clock runs while the renewal waits for it.
--control sends the same upload with Content-Length.
"""

# case: fixed K111

import http.client
import json
import sys
import threading
import time
from collections.abc import Iterator

from harness import API_PORT, Fleet, make_upsert, report_result, wait_until

RENEWAL = json.dumps({"changes": [make_upsert(f"web-{index}", "web", ttl_seconds=5) for index in range(12_000)]})
UPLOAD = json.dumps({"changes": [make_upsert(f"job-{index}", "job") for index in range(12_000)]}).encode()
stop_event = threading.Event()


def renew_leases() -> None:
    while not stop_event.wait(1):
        owner.send_request("POST", "/v1/transactions", RENEWAL)


def generate_upload() -> Iterator[bytes]:
    yield UPLOAD[:-8]
    for byte in UPLOAD[-8:]:
        time.sleep(1)
        answers.append(peer.get_route_ids("web"))
        yield bytes([byte])


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    answers: list[list[str] | None] = []
    renewer = threading.Thread(target=renew_leases, daemon=True)
    renewer.start()
    wait_until(lambda: peer.get_route_ids("web"), 20, "the peer has the routes")
    connection = http.client.HTTPConnection(owner.ip, API_PORT, timeout=30)
    headers = {"Content-Length": str(len(UPLOAD))} if "--control" in sys.argv else {}
    connection.request("POST", "/v1/transactions", generate_upload(), headers)
    assert connection.getresponse().status == 200
    stop_event.set()
    renewer.join()
    report_result([] in answers, f"{answers.count([])} of {len(answers)} lookups on the peer were fresh and empty")
