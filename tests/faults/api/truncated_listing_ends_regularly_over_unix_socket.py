"""A listing that the agent cannot complete looks complete to an HTTP/1.0 client on the Unix socket (K60).

Promise: docs/api.md (a stream that the agent cannot complete ends with a broken connection, never with a regular end).
Trigger: the agent is stopped during a listing that is requested with HTTP/1.0, as by nginx's proxy_pass, over `api-addr
= unix:PATH`.
Expected: an error, or all 100,000 rows. Got: 200, a regular end and a part of the rows. SO_LINGER has no effect on a
Unix socket.
--control: HTTP/1.1.
"""

# case: fixed K60

import http.client
import signal
import socket
import sys

from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until

ROW_COUNT = 100_000
PROTOCOL = "HTTP/1.1" if "--control" in sys.argv else "HTTP/1.0"
SOCKET_PATH = "/dev/shm/api.sock"
truncated_counts = []
with Fleet(1, extra_arguments=["--api-addr", f"unix:{SOCKET_PATH}"]) as fleet:
    node = fleet.nodes[0]
    node.commit_changes([make_upsert(f"web-{index}", "web") for index in range(ROW_COUNT)])
    for _ in range(5):
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(SOCKET_PATH)
        connection.sendall(f"GET /v1/instances {PROTOCOL}\r\nHost: localhost\r\n\r\n".encode())
        response = http.client.HTTPResponse(connection)
        response.begin()
        body = response.read(100_000)
        node.process.send_signal(signal.SIGTERM)
        try:
            body += response.read()
            if response.status == 200 and body.endswith(b"\n") and body.count(b"\n") < ROW_COUNT:
                truncated_counts.append(body.count(b"\n"))
        except REQUEST_ERRORS:
            pass
        node.kill()
        node.start(bootstrap=True)
        wait_until(node.is_ready, 30, "the restart")
report_result(bool(truncated_counts), f"listings with a regular end had {truncated_counts} of {ROW_COUNT} rows")
