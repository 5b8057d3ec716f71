"""Checks fail at random if the instance accepts, sends its 200 at once, and closes with a reset (SO_LINGER of 0).

Promise (docs/health.md): a `tcp` check passes if the address accepts a connection, an `http` check if a GET returns 2xx.
Trigger: no fault. 200 rows have a TCP check of such a server, or with --http an HTTP check.
--control closes the connections regularly.
Expected: no row gets a verdict in 15 s.
"""

# case: fixed K424
# case: fixed K424 -- --http

import collections
import contextlib
import re
import socket
import struct
import sys
import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result

ROW_COUNT = 200


def serve_checks(listener):
    while True:
        with contextlib.suppress(OSError), listener.accept()[0] as connection:
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
            if not IS_CONTROL:
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


listener = socket.create_server(("127.0.0.2", 8080), backlog=1024)
threading.Thread(target=serve_checks, args=[listener], daemon=True).start()
with Fleet(1) as fleet:
    node = fleet.nodes[0]
    check = {"type": "http", "path": "/"} if "--http" in sys.argv else {"type": "tcp"}
    node.commit_changes([make_upsert(f"web-{index}", "web", check=check) for index in range(ROW_COUNT)])
    time.sleep(15)
    causes = [cause for cause in re.findall("cause=(.*)", node.log_path.read_text()) if "timed out" not in cause]
    route_count = len(node.get_json("/v1/routes/web?limit=1000")["routes"])
report_result(
    bool(causes), f"verdicts: {dict(collections.Counter(causes))}; {route_count} of {ROW_COUNT} routes at the end"
)
