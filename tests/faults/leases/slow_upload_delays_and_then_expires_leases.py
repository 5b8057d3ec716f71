"""Another client's upload of 36 s first keeps a crashed instance routed, and then expires punctually renewed leases
(K111, K50).

Promise (P5, docs/guarantees.md, docs/health.md): a lease ends if and only if its row is not written for `ttl_seconds`,
and one update blocks no other.
Trigger: no fault. A client renews 12,000 leases of 10 s each second in one request. Another streams a chunked
transaction of 1.1 MiB for 36 s, within the limit of 120 s. Nothing renews the lease of 2 s of a third app.
Expected: "web" keeps its routes, and "crashed" loses its route after about 2 s.
Got: "crashed" is routed for 30 s. Then the renewal gets 503, and all leases of "web" expire at once.
--control sends the same upload with Content-Length.
"""

# case: fixed K111

import http.client
import json
import sys
import threading
import time

from harness import API_PORT, Fleet, make_upsert, report_result, wait_until

RENEWAL = json.dumps({"changes": [make_upsert(f"web-{index}", "web", ttl_seconds=10) for index in range(12_000)]})
UPLOAD = json.dumps({"changes": [make_upsert(f"job-{index}", "job") for index in range(12_000)]}).encode()
stop_event, web_answers, crashed_answers = threading.Event(), [], []


def renew_leases():
    while not stop_event.wait(1):
        owner.send_request("POST", "/v1/transactions", RENEWAL, timeout_s=60)


def generate_upload():
    yield UPLOAD[:-36]
    for byte in UPLOAD[-36:]:
        time.sleep(1)
        web_answers.append(peer.get_route_ids("web"))
        crashed_answers.append(peer.get_route_ids("crashed"))
        yield bytes([byte])


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    renewer = threading.Thread(target=renew_leases, daemon=True)
    renewer.start()
    wait_until(lambda: peer.get_route_ids("web"), 20, "the peer has the routes")
    owner.commit_changes([make_upsert("crashed-1", "crashed", ttl_seconds=2)])
    connection = http.client.HTTPConnection(owner.ip, API_PORT, timeout=30)
    headers = {"Content-Length": str(len(UPLOAD))} if "--control" in sys.argv else {}
    connection.request("POST", "/v1/transactions", generate_upload(), headers)
    assert connection.getresponse().status == 200
    stop_event.set()
    renewer.join()
    empty_s, routed_s = web_answers.count([]), sum(map(bool, crashed_answers))
    report_result(
        empty_s > 0 or routed_s > 6, f"web was fresh and empty for {empty_s} s; crashed was routed for {routed_s} s"
    )
