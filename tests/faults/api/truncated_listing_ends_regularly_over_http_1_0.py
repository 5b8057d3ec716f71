"""A listing that the agent cannot complete looks complete to an HTTP/1.0 client.

Promise: docs/api.md (a stream that the agent cannot complete ends with a broken connection, never with a regular end).
HTTP/1.0 has no chunks, and the agent ends a failed stream with FIN instead of RST, after a whole line. It is the
default of nginx's proxy_pass before 1.29.7, and docs/security.md advises a TLS proxy. The agent is stopped during the
listing.
Expected: an error status, a reset connection, or all 100,000 rows. Got: 200, a regular end, and only a part of the
rows.
--control: HTTP/1.1.
"""

# case: fixed K60

import http.client
import signal
import socket
import sys

from harness import API_PORT, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until

ROW_COUNT, ROUND_COUNT = 100_000, 5
PROTOCOL = "HTTP/1.1" if "--control" in sys.argv else "HTTP/1.0"
truncated_counts = []
with Fleet(1) as fleet:
    node = fleet.nodes[0]
    node.commit_changes([make_upsert(f"web-{index}", "web") for index in range(ROW_COUNT)])
    for _ in range(ROUND_COUNT):
        connection = socket.create_connection((node.ip, API_PORT), timeout=30)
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
report_result(
    bool(truncated_counts),
    f"{len(truncated_counts)} of {ROUND_COUNT} listings had status 200 and a regular end "
    f"after only {truncated_counts} of {ROW_COUNT} whole rows",
)
