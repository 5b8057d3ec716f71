"""A write with `Expect: 100-continue` from a half-closed client sometimes gets the status line `HHTP/1.1`.

Promise (docs/api.md): a client that shuts down only its sending side is still connected, and gets its reply.
Trigger: the client sends the header and the body without waiting for 100, as RFC 9110 permits, and shuts down its
sending side.
Expected: every response starts with `HTTP/1.1`. Got: the byte with which the agent probes the client is sent twice.
--control leaves out the Expect header.
"""

# case: fixed K231

import json
import random
import socket
import sys
import time

from harness import API_PORT, Fleet, report_result

BODY = json.dumps({"app": "checkout", "address": "127.0.0.2:8080", "state": "running"}).encode()
expect_header = b"" if "--control" in sys.argv else b"Expect: 100-continue\r\n"
request = b"PUT /v1/instances/web HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s" % (
    expect_header,
    len(BODY),
    BODY,
)
with Fleet(1) as fleet:
    corrupt_responses, request_count, deadline = [], 0, time.monotonic() + 25
    while time.monotonic() < deadline and len(corrupt_responses) < 5:
        with socket.create_connection((fleet.nodes[0].ip, API_PORT), timeout=10) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            split_index = random.choice([len(request), len(request) - len(BODY), random.randrange(len(request))])
            connection.sendall(request[:split_index])
            connection.sendall(request[split_index:])
            connection.shutdown(socket.SHUT_WR)
            response = connection.makefile("rb").read()
        request_count += 1
        if not response.removeprefix(b"HTTP/1.1 100 Continue\r\n\r\n").startswith(b"HTTP/1.1 200 OK"):
            corrupt_responses.append(response[:45])
    report_result(
        bool(corrupt_responses),
        f"{len(corrupt_responses)} of {request_count} responses were corrupt: {set(corrupt_responses)}",
    )
