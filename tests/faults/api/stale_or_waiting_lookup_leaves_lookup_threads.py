"""One stale, waiting or large lookup moves its connection for good to the threads of writes, listings and watches.

Promise (docs/api.md#reads): lookups on connections of their own "have separate threads, and wait for no write, listing
or watch".
Trigger: a connection that carries only lookups gets one 503 `stale` while the agent's only peer is paused. With --wait
it has one lookup with `wait_seconds` for a sleeping app instead, and with --large one answer of 300 routes; those need
no fault. Then plain lookups follow on it, and on a second connection, while 64 clients list 10,000 rows in a loop.
Expected: the lookup threads serve both connections.
Got: the request threads serve the first, so its lookups wait behind the listings.
--control leaves out that one lookup.
"""

# case: fixed K1075
# case: fixed K1075 -- --wait
# case: fixed K1075 -- --large

import collections
import contextlib
import http.client
import os
import socket
import statistics
import sys
import time
from pathlib import Path

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result, wait_until

LISTING_CLIENT_COUNT, ROW_COUNT = 64, 10_000


def read_cpu_ms() -> collections.Counter[str]:
    cpu_ms: collections.Counter[str] = collections.Counter()
    for task in Path(f"/proc/{agent.process.pid}/task").iterdir():
        # An agent has threads that end within milliseconds.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            cpu_ms[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0]) // 1_000_000
    return cpu_ms


def send_lookup(connection: http.client.HTTPConnection, target: str = "web") -> int:
    connection.request("GET", f"/v1/routes/{target}")
    response = connection.getresponse()
    response.read()
    return response.status


def measure_lookup_ms(connection: http.client.HTTPConnection) -> float:
    start = time.monotonic()
    assert send_lookup(connection) == 200
    return (time.monotonic() - start) * 1000


def list_rows_repeatedly() -> None:
    """Keep LISTING_CLIENT_COUNT listings in progress."""
    request = b"GET /v1/instances HTTP/1.1\r\nHost: localhost\r\n\r\n"
    connections = [socket.create_connection((agent.ip, API_PORT)) for _ in range(LISTING_CLIENT_COUNT)]
    for connection in connections:
        connection.sendall(request * 200)
    while True:
        for connection in connections:
            connection.recv(1 << 20)


with Fleet(2) as fleet:
    agent, peer = fleet.nodes
    agent.commit_changes([make_upsert("web-1", "web"), make_upsert("shop-1", "shop", "suspended")])
    agent.commit_changes([make_upsert(f"job-{index}", "job") for index in range(ROW_COUNT)])
    peer.commit_changes([make_upsert("api-1", "api")])
    fleet.wait_for_equal_digests(20)
    connection, other_connection = (http.client.HTTPConnection(agent.ip, API_PORT, timeout=10) for _ in range(2))
    assert send_lookup(connection) == 200
    if IS_CONTROL:
        pass
    elif "--wait" in sys.argv:
        assert send_lookup(connection, "shop?wait_seconds=0.1") == 200
    elif "--large" in sys.argv:
        assert send_lookup(connection, "job?limit=300") == 200
    else:
        peer.pause()
        wait_until(lambda: send_lookup(connection, "api") == 503, 20, "an answer is stale")
        peer.resume()
        wait_until(lambda: agent.get_route_ids("api") == ["api-1"], 20, "the answers are fresh")

    before = read_cpu_ms()
    for _ in range(5000):
        send_lookup(connection)
    used_ms = read_cpu_ms() - before
    if os.fork() == 0:
        try:
            list_rows_repeatedly()
        finally:
            os._exit(0)
    time.sleep(0.5)
    samples = [(measure_lookup_ms(connection), measure_lookup_ms(other_connection)) for _ in range(500)]
    first, second = (f"{statistics.median(side):.2f} ms and {sorted(side)[-5]:.2f} ms" for side in zip(*samples))
    report_result(
        used_ms["api"] > used_ms["api-lookups"],
        f"5,000 lookups took {used_ms['api']} ms of the request threads and {used_ms['api-lookups']} ms of the lookup "
        f"threads; during listings their p50 and p99 are {first}, and on the second connection {second}",
    )
