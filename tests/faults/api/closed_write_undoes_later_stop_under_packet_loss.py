"""Under packet loss, a write whose client has closed its connection is committed after that client's later stop.

Promise: docs/api.md ("Close the connection when you give up on a write. It then takes effect before your later
requests, or not at all"), P1, P6.
Trigger: 20% of the packets from the clients to the API are lost. Each client is strictly sequential: it sends `running`,
closes the connection after a timeout of 0.15 s, and then repeats `stopped` on new connections until that is acknowledged.
Each request spans two TCP segments.
Expected: every row ends `stopped`.
Got: the kernel retransmits the request of a closed connection, and its FIN arrives later than that. The agent finds the
connection open and commits `running` above the acknowledged stop, so every server routes to the instance for good.
--remote has the clients in another network namespace, with TLS, so the agent cannot inspect their sockets.
--open has no loss. The agent is paused, and the client leaves the abandoned connection open and sends Zroute-Order. For
every other instance, its stop is a delete.
--open --no-order sends no Zroute-Order and no delete, so its two writes are concurrent.
--control has no loss and no pause.
"""

# case: fixed K57
# case: fixed K57 -- --remote
# case: fixed K57 -- --open
# case: open K57 -- --open --no-order

import contextlib
import ctypes
import http.client
import json
import ssl
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import API_PORT, IS_CONTROL, REQUEST_ERRORS, Fleet, report_result, run_nft, wait_until
from tls_support import create_certificates, create_token_file

LEAVES_OPEN, IS_REMOTE = "--open" in sys.argv, "--remote" in sys.argv
IS_ORDERED = LEAVES_OPEN and "--no-order" not in sys.argv
BATCH_SIZE, CLIENT_COUNT = (20, 1) if LEAVES_OPEN else (200, 12)
TIMEOUT_S, DURATION_S = 0.15, 15 if LEAVES_OPEN or IS_CONTROL else 65
REMOTE_API_IP, TOKEN = "10.7.0.1", "write-token-0123456789"
open_connections, stop_versions = [], {}
headers = {"Zroute-Order": "0"} if IS_ORDERED else {"Authorization": f"Bearer {TOKEN}"} if IS_REMOTE else {}


def send_row(instance_id, state):
    """Return the version of the reply, or None after a timeout or a refusal."""
    row = {"app": "web", "address": "127.0.0.2:8080", "state": state, "metadata": {"labels": "x" * 900}}
    row["hosts"] = [f"host-{index}.{instance_id}.example.com" for index in range(20)]
    timeout_s = TIMEOUT_S if state == "running" else 0.9
    if IS_REMOTE:
        connection = http.client.HTTPSConnection(REMOTE_API_IP, API_PORT, timeout=timeout_s, context=tls_context)
    else:
        connection = http.client.HTTPConnection(owner.ip, API_PORT, timeout=timeout_s)
    is_delete = IS_ORDERED and state == "stopped" and len(stop_versions) % 2 == 1
    method, body = ("DELETE", None) if is_delete else ("PUT", json.dumps(row))
    try:
        connection.request(method, f"/v1/instances/{instance_id}", body, headers)
        response = connection.getresponse()
        if IS_ORDERED:
            headers["Zroute-Order"] = response.getheader("Zroute-Order", "0")
        expected_statuses = [200] if LEAVES_OPEN else [200, 408]
        if state == "running":
            expected_statuses += [408, 409] if IS_ORDERED else [408]
        assert response.status in expected_statuses, f"a write of {state} has got status {response.status}"
        return json.loads(response.read()).get("version")
    except REQUEST_ERRORS:
        return None
    finally:
        open_connections.append(connection) if LEAVES_OPEN else connection.close()


def enter_client_namespace():
    if IS_REMOTE:
        with open("/run/netns/client") as file:
            assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0, "setns has failed"


@contextlib.contextmanager
def start_fleet_with_remote_api():
    commands = (
        "mount -t tmpfs tmpfs /run && ip netns add client && ip link add api type veth peer name eth0 netns client && "
        f"ip address add {REMOTE_API_IP}/24 dev api && ip link set api up && nsenter --net=/run/netns/client sh -c "
        "'ip address add 10.7.0.2/24 dev eth0 && ip link set eth0 gso_max_segs 1 up'"
    )
    subprocess.run(commands, shell=True, check=True)
    authority_file, tls_file = create_certificates(fleet.directory, REMOTE_API_IP)
    tls_context.load_verify_locations(authority_file)
    owner.extra_arguments += [f"--api-addr={REMOTE_API_IP}:{API_PORT}", f"--api-tls-file={tls_file}"]
    owner.extra_arguments += [f"--api-token-file={create_token_file(fleet.directory / 'write.token', TOKEN)}"]
    try:
        owner.start(seeds=[], bootstrap=True)
        peer.start()
        wait_until(peer.is_ready, 30, "the peer is ready")
        yield
    finally:
        fleet.__exit__()


def start_and_stop_instance(instance_id):
    if LEAVES_OPEN and not IS_CONTROL:
        owner.pause()
        threading.Timer(0.3, owner.resume).start()
    send_row(instance_id, "running")
    while (version := send_row(instance_id, "stopped")) is None:
        pass
    stop_versions[instance_id] = version
    time.sleep(0.1)


fleet, tls_context = Fleet(2), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
owner, peer = fleet.nodes
with start_fleet_with_remote_api() if IS_REMOTE else fleet:
    if not IS_CONTROL and not LEAVES_OPEN:
        api_ip = REMOTE_API_IP if IS_REMOTE else owner.ip
        run_nft(f"add rule ip faults input ip daddr {api_ip} tcp dport {API_PORT} numgen random mod 100 < 20 drop")
    deadline, routes = time.monotonic() + DURATION_S, []
    while not routes and time.monotonic() < deadline:
        instance_ids = [f"web-{len(stop_versions) + index}" for index in range(BATCH_SIZE)]
        with ThreadPoolExecutor(CLIENT_COUNT, initializer=enter_client_namespace) as pool:
            list(pool.map(start_and_stop_instance, instance_ids))
        time.sleep(1)
        routes = peer.get_json("/v1/routes/web?limit=1000")["routes"]
    assert all(route["version"] > stop_versions[route["id"]] for route in routes), "a stop is only late"
examples = [f"{route['id']}: stop {stop_versions[route['id']]}, route {route['version']}" for route in routes[:2]]
report_result(bool(routes), f"the peer routes {len(routes)} of {len(stop_versions)} stopped instances {examples}")
