"""Every revert of a distant operator fails with 409 while a distant client writes other rows 10 times a second.

Promise: docs/api.md#history-and-revert (a revert holds back competing writes).
Trigger: an orchestrator with a round trip of 280 ms, as between Sydney and Frankfurt, writes over 16 TLS connections,
10 writes a second in all. An operator at the same distance reverts a bad stop. No fault.
Expected: as in 0.4.0, the revert succeeds at once.
Got: 409 `concurrent_write` after 5 s, each time.
Cause: the revert plans from a snapshot that lacks the writes that are in the queue of `submission_lock` and still probe
their clients. Each attempt then takes a round trip for its own probe, which outlasts the 250 ms of `revert_lock`.
--control has the same clients without the delay.
"""

# case: fixed timed K1201

import contextlib
import ctypes
import http.client
import json
import ssl
import threading
import time

from delayed_client_link import API_IP, create_delayed_link
from harness import API_PORT, IS_CONTROL, REQUEST_ERRORS, Fleet, report_result, wait_until
from tls_support import create_certificates, create_token_file

TOKEN = "write-token-0123456789"
HEADERS = {"Authorization": f"Bearer {TOKEN}"}
ROUND_TRIP_S = 0 if IS_CONTROL else 0.28
REVERT_COUNT, CONNECTION_COUNT, WRITE_INTERVAL_S = 3, 16, 1.6


def send_json(connection, method, path, body):
    connection.request(method, path, json.dumps(body).encode(), HEADERS)
    response = connection.getresponse()
    return response.status, json.loads(response.read())


def put_row(connection, instance_id, state, weight=1):
    row = {"app": "web", "address": "127.0.0.2:8080", "state": state, "weight": weight}
    status, result = send_json(connection, "PUT", f"/v1/instances/{instance_id}", row)
    assert status == 200, f"the write of {instance_id} got {status}"
    return result["version"]


def connect_client():
    with open("/run/netns/client") as file:
        assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0, "setns has failed"
    return http.client.HTTPSConnection(API_IP, API_PORT, timeout=20, context=tls_context)


def run_orchestrator(index):
    connection = connect_client()
    time.sleep(index * WRITE_INTERVAL_S / CONNECTION_COUNT)
    with contextlib.suppress(*REQUEST_ERRORS):
        for weight in range(1, 1000):
            start_time = time.monotonic()
            put_row(connection, f"job-{index}", "running", weight)
            time.sleep(max(0, start_time + WRITE_INTERVAL_S - time.monotonic()))


create_delayed_link(ROUND_TRIP_S)
fleet = Fleet(2)
owner, peer = fleet.nodes
authority_file, tls_file = create_certificates(fleet.directory, API_IP)
tls_context = ssl.create_default_context(cafile=authority_file)
tls_context.verify_flags &= ~ssl.VERIFY_X509_STRICT
owner.extra_arguments += [f"--api-addr={API_IP}:{API_PORT}"]
owner.extra_arguments += [f"--api-token-file={create_token_file(fleet.directory / 'write.token', TOKEN)}"]
owner.extra_arguments += [f"--api-tls-file={tls_file}"]
try:
    owner.start(seeds=[], bootstrap=True)
    peer.start()
    wait_until(peer.is_ready, 30, "the peer is ready")
    for index in range(CONNECTION_COUNT):
        threading.Thread(target=run_orchestrator, args=[index], daemon=True).start()
    operator, results = connect_client(), []
    for _ in range(REVERT_COUNT):
        version = put_row(operator, "web-1", "running")
        put_row(operator, "web-1", "stopped")
        start_time = time.monotonic()
        status, result = send_json(operator, "POST", "/v1/revert", {"to_version": version})
        assert status in (200, 409), f"the revert got {status}: {result}"
        results.append((status, round(time.monotonic() - start_time, 1)))
    report_result(any(status != 200 for status, _ in results), f"statuses and seconds: {results}")
finally:
    fleet.__exit__()
