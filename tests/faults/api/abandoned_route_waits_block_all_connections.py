"""Lookups with wait_seconds that their clients have closed keep the agent from accepting any connection.

Promise (docs/selection.md): `wait_seconds` returns at the first match. (docs/api.md#limits): an address serves 4,096
connections, and a wait beyond 4,096 gets 503. (docs/guarantees.md P4): a lookup answers within 5 ms.
Trigger: no fault. For 20 s, about 200 clients a second request `/v1/routes/shop?wait_seconds=60` for a suspended app,
and each closes its connection after 0.5 s. At most about 100 connections are open at a time.
Expected: a new connection gets a lookup, a stop and the write that wakes the app.
Got: the agent does not notice that a waiting client has closed its socket. Each wait keeps one of the listener's 4,096
connection permits for the whole 60 s, so no new connection is accepted: lookups, stops and lease renewals time out, a
healthy instance expires, and the write that would end the waits cannot arrive.
--open keeps all 4,096 connections open instead, as a burst of requests to a sleeping app does. That reaches the
documented bound on connections before the one on waits, so no request gets 503.
--control sends the same requests without wait_seconds.
"""

# case: fixed K1013
# case: fixed K1013 -- --open

import collections
import resource
import socket
import sys
import threading
import time

from harness import API_PORT, IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result

REQUEST_COUNT, REQUESTS_PER_SECOND, CLIENT_TIMEOUT_S = 4100, 200, 0.5
PROBE_TIMEOUT_S, LEASE_S = 4, 6
KEEPS_CONNECTIONS = "--open" in sys.argv and not IS_CONTROL


def renew_lease() -> None:
    while True:
        try:
            body = {"changes": [make_upsert("api-1", "api", ttl_seconds=LEASE_S)]}
            agent.send_request("POST", "/v1/transactions", body, timeout_s=1)
        except REQUEST_ERRORS:
            pass
        time.sleep(1)


def send_probe(method: str, path: str, body: dict | None = None) -> str:
    try:
        return str(agent.send_request(method, path, body, PROBE_TIMEOUT_S)[0])
    except TimeoutError:
        return f"no response in {PROBE_TIMEOUT_S} s"


hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
assert hard_limit >= 2 * REQUEST_COUNT, f"the hard limit on descriptors is {hard_limit}"
resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
with Fleet(2) as fleet:
    agent, peer = fleet.nodes
    agent.commit_changes([make_upsert("shop-1", "shop", "suspended"), make_upsert("web-1", "web")])
    threading.Thread(target=renew_lease, daemon=True).start()
    fleet.wait_for_all(lambda node: node.get_route_ids("api") == ["api-1"], 10)

    query = "" if IS_CONTROL else "?wait_seconds=60"
    request = f"GET /v1/routes/shop{query} HTTP/1.1\r\nHost: {agent.ip}\r\n\r\n".encode()
    connections: collections.deque[tuple[float, socket.socket]] = collections.deque()
    start, max_open_count = time.monotonic(), 0
    for index in range(REQUEST_COUNT):
        time.sleep(max(0.0, start + index / REQUESTS_PER_SECOND - time.monotonic()))
        connection = socket.create_connection((agent.ip, API_PORT))
        connection.sendall(request)
        connections.append((time.monotonic(), connection))
        max_open_count = max(max_open_count, len(connections))
        while not KEEPS_CONNECTIONS and connections[0][0] < time.monotonic() - CLIENT_TIMEOUT_S:
            connections.popleft()[1].close()
    while connections and not KEEPS_CONNECTIONS:
        connections.popleft()[1].close()
    time.sleep(2)

    results = {
        "lookup": send_probe("GET", "/v1/routes/web"),
        "stop": send_probe("POST", "/v1/stop", {"ids": ["web-1"]}),
        "wake": send_probe("POST", "/v1/transactions", {"changes": [make_upsert("shop-1", "shop")]}),
    }
    # The bound of P3.
    time.sleep(2)
    routes = {app: peer.get_route_ids(app) for app in ("web", "shop", "api")}
    report_result(
        set(results.values()) != {"200"} or routes != {"web": [], "shop": ["shop-1"], "api": ["api-1"]},
        f"at most {max_open_count} client connections were open, and {len(connections)} are now; {results}; "
        f"the peer routes {routes}",
    )
