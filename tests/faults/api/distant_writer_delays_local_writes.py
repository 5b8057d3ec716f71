"""One distant client's writes limit every local client to about 16 writes a second, and healthy leases expire.

Promise: docs/health.md (a lease that is renewed at a third of its time stays routed).
Trigger: an orchestrator with a round trip of 200 ms writes its own rows over four TLS connections, 10 writes a second
in all. No fault. On the Unix socket, a supervisor renews 120 rows with `ttl_seconds` 6, one request each, every 2 s.
Expected: as in 0.4.0, a local write takes under a millisecond, and no lease expires.
Got: a local write takes over 50 ms on average, a round of renewals takes over 6 s, and the leases expire on every
server.
Cause: `lock_if_connected` keeps a write's position in the one queue of `submission_lock` during its probe.
--control has the same orchestrator without the delay.
"""

# case: fixed timed K1200

import ctypes
import http.client
import json
import ssl
import statistics
import threading
import time

from bridged_network import UnixConnection
from delayed_client_link import API_IP, create_delayed_link
from harness import API_PORT, IS_CONTROL, Fleet, report_result, wait_until
from tls_support import create_certificates, create_token_file

TOKEN = "write-token-0123456789"
HEADERS = {"Authorization": f"Bearer {TOKEN}"}
ROUND_TRIP_S = 0 if IS_CONTROL else 0.2
LEASE_COUNT, TTL_S, DURATION_S = 120, 6, 12


def put_row(connection, instance_id, app, **fields):
    row = {"app": app, "address": "127.0.0.2:8080", "state": "running", **fields}
    connection.request("PUT", f"/v1/instances/{instance_id}", json.dumps(row).encode(), HEADERS)
    response = connection.getresponse()
    assert (response.read(), response.status)[1] == 200, f"the write of {instance_id} got {response.status}"


def run_orchestrator(index):
    with open("/run/netns/client") as file:
        assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0, "setns has failed"
    connection = http.client.HTTPSConnection(API_IP, API_PORT, timeout=10, context=tls_context)
    time.sleep(index * 0.1)
    while (start_time := time.monotonic()) < deadline:
        put_row(connection, f"job-{index}", "job", weight=int(start_time * 10) % 1000 + 1)
        time.sleep(max(0, start_time + 0.4 - time.monotonic()))


def run_supervisor():
    while (start_time := time.monotonic()) < deadline:
        renew_leases()
        time.sleep(max(0, start_time + TTL_S / 3 - time.monotonic()))


def renew_leases():
    for index in range(LEASE_COUNT):
        if (start_time := time.monotonic()) > deadline:
            return
        put_row(local_connection, f"web-{index}", "web", ttl_seconds=TTL_S)
        write_durations_s.append(time.monotonic() - start_time)


def count_routes():
    return len(peer.get_json("/v1/routes/web?limit=1000")["routes"])


create_delayed_link(ROUND_TRIP_S)
fleet = Fleet(2)
owner, peer = fleet.nodes
authority_file, tls_file = create_certificates(fleet.directory, API_IP)
tls_context, socket_path = ssl.create_default_context(cafile=authority_file), fleet.directory / "api.sock"
tls_context.verify_flags &= ~ssl.VERIFY_X509_STRICT
owner.extra_arguments += [f"--api-addr={API_IP}:{API_PORT}", f"--api-addr=unix:{socket_path}"]
owner.extra_arguments += [f"--api-token-file={create_token_file(fleet.directory / 'write.token', TOKEN)}"]
owner.extra_arguments += [f"--api-tls-file={tls_file}"]
try:
    owner.start(seeds=[], bootstrap=True)
    peer.start()
    wait_until(peer.is_ready, 30, "the peer is ready")
    local_connection, write_durations_s, deadline = UnixConnection(socket_path, 10), [], float("inf")
    renew_leases()
    wait_until(lambda: count_routes() == LEASE_COUNT, 2, "the peer routes all instances")
    write_durations_s.clear()
    deadline, min_route_count = time.monotonic() + DURATION_S, LEASE_COUNT
    threads = [threading.Thread(target=run_orchestrator, args=[index], daemon=True) for index in range(4)]
    threads.append(threading.Thread(target=run_supervisor, daemon=True))
    for thread in threads:
        thread.start()
    while time.monotonic() < deadline - 0.5:
        assert all(thread.is_alive() for thread in threads), "a client has failed"
        min_route_count = min(min_route_count, count_routes())
        time.sleep(0.2)
    for thread in threads:
        thread.join()
    report_result(
        min_route_count < LEASE_COUNT,
        f"the peer routed at least {min_route_count} of {LEASE_COUNT} instances; "
        f"{len(write_durations_s)} local writes took {statistics.mean(write_durations_s) * 1000:.1f} ms on average",
    )
finally:
    fleet.__exit__()
