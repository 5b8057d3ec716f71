"""Under packet loss, a write whose client has closed its connection is committed after that client's later stop.

Promise: docs/api.md ("Close the connection when you give up on a write. It then takes effect before your later
requests, or not at all"), P1, P6.
Trigger: 20% of the packets from the clients to the API are lost. Each client is strictly sequential: it sends `running`,
closes the connection after a timeout of 0.15 s, and then repeats `stopped` on new connections until that is acknowledged.
Each request spans two TCP segments.
Expected: every row ends `stopped`.
Got: the kernel retransmits the request of a closed connection, and its FIN arrives later than that. The agent finds the
connection open and commits `running` above the acknowledged stop, so every server routes to the instance for good.
--open has no loss. The agent is paused, and the client leaves the abandoned connection open.
--control has no loss and no pause.
"""

# case: open K57

import http.client
import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import API_PORT, IS_CONTROL, REQUEST_ERRORS, Fleet, report_result, run_nft

LEAVES_OPEN = "--open" in sys.argv
BATCH_SIZE, CLIENT_COUNT = (20, 1) if LEAVES_OPEN else (200, 12)
TIMEOUT_S, DURATION_S = 0.15, 15 if LEAVES_OPEN or IS_CONTROL else 65
open_connections, stop_versions = [], {}


def send_row(instance_id, state):
    """Return the version of the reply, or None after a timeout."""
    row = {"app": "web", "address": "127.0.0.2:8080", "state": state, "metadata": {"labels": "x" * 900}}
    row["hosts"] = [f"host-{index}.{instance_id}.example.com" for index in range(20)]
    connection = http.client.HTTPConnection(owner.ip, API_PORT, timeout=TIMEOUT_S if state == "running" else 0.9)
    try:
        connection.request("PUT", f"/v1/instances/{instance_id}", json.dumps(row))
        return json.loads(connection.getresponse().read())["version"]
    except REQUEST_ERRORS:
        return None
    finally:
        open_connections.append(connection) if LEAVES_OPEN else connection.close()


def start_and_stop_instance(instance_id):
    if LEAVES_OPEN and not IS_CONTROL:
        owner.pause()
        threading.Timer(0.3, owner.resume).start()
    send_row(instance_id, "running")
    while not stop_versions.get(instance_id):
        stop_versions[instance_id] = send_row(instance_id, "stopped")
    time.sleep(0.1)


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    if not IS_CONTROL and not LEAVES_OPEN:
        run_nft(f"add rule ip faults input ip daddr {owner.ip} tcp dport {API_PORT} numgen random mod 100 < 20 drop")
    deadline, routes = time.monotonic() + DURATION_S, []
    while not routes and time.monotonic() < deadline:
        instance_ids = [f"web-{len(stop_versions) + index}" for index in range(BATCH_SIZE)]
        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            list(pool.map(start_and_stop_instance, instance_ids))
        time.sleep(1)
        routes = peer.get_json("/v1/routes/web?limit=1000")["routes"]
    assert all(route["version"] > stop_versions[route["id"]] for route in routes), "a stop is only late"
examples = [f"{route['id']}: stop {stop_versions[route['id']]}, route {route['version']}" for route in routes[:2]]
report_result(bool(routes), f"the peer routes {len(routes)} of {len(stop_versions)} stopped instances {examples}")
