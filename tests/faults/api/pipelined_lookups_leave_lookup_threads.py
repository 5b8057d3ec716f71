"""A connection that has carried only successful lookups moves for good to the threads of writes, listings and watches.

Promise: docs/api.md (such a connection has separate threads, and waits for no write, listing or watch). One burst of 64
pipelined lookups (3,072 bytes) exceeds the read buffer of 2,048 bytes, which splits a request. Then 20,000 single
lookups follow on the same connection. The threads' CPU times show which ones served them.
Expected: the lookup threads. Got: the request threads.
--control: the burst has 32 lookups.
"""

# case: fixed K62

import collections
import socket
import sys
from pathlib import Path

from harness import API_PORT, Fleet, make_upsert, report_result

REQUEST = b"GET /v1/routes/web HTTP/1.1\r\nHost: localhost\r\n\r\n"


def read_cpu_ms(pid):
    cpu_ms = collections.Counter()
    for task in Path(f"/proc/{pid}/task").iterdir():
        cpu_ms[(task / "comm").read_text().strip()] += int((task / "schedstat").read_text().split()[0]) // 1_000_000
    return cpu_ms


def send_lookups(connection, count):
    connection.sendall(REQUEST * count)
    data = b""
    while data.count(b"]}") < count:
        data += connection.recv(1 << 20)
    assert data.count(b"HTTP/1.1 200") == count


with Fleet(1) as fleet:
    node = fleet.nodes[0]
    node.commit_changes([make_upsert("web-1", "web")])
    connection = socket.create_connection((node.ip, API_PORT), timeout=10)
    send_lookups(connection, 32 if "--control" in sys.argv else 64)
    before = read_cpu_ms(node.process.pid)
    for _ in range(20_000):
        send_lookups(connection, 1)
    used = read_cpu_ms(node.process.pid) - before
report_result(
    used["api"] > used["api-lookups"],
    f"CPU time: request threads {used['api']} ms, lookup threads {used['api-lookups']} ms",
)
