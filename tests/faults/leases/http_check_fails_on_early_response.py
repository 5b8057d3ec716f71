"""An HTTP check fails at random if the instance sends its 200 before it has read the request, as `nc -l` or socat does.

Promise (docs/health.md): an `http` check passes if a GET returns 2xx.
Trigger: no fault. 200 rows have a check of a server that responds as soon as it accepts, and then reads the request.
Expected: no attempt fails in 15 s.
--control reads the request first.
"""

# case: fixed K424

import contextlib
import re
import socket
import threading

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import sample_values

ROW_COUNT = 200


def serve_checks(listener):
    while True:
        with contextlib.suppress(OSError), listener.accept()[0] as connection:
            if IS_CONTROL:
                connection.recv(4096)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
            if not IS_CONTROL:
                connection.recv(4096)


def count_routes():
    return len(node.get_json("/v1/routes/web?limit=1000")["routes"])


threading.Thread(
    target=serve_checks, args=[socket.create_server(("127.0.0.2", 8080), backlog=1024)], daemon=True
).start()
with Fleet(1) as fleet:
    node = fleet.nodes[0]
    check = {"type": "http", "path": "/"}
    node.commit_changes([make_upsert(f"web-{index}", "web", check=check) for index in range(ROW_COUNT)])
    wait_until(count_routes, 10, "a check passes")
    samples = sample_values(count_routes, 15, 0.2)
    log = node.log_path.read_text()
    causes = [cause for cause in re.findall("cause=(.*)", log) if "timed out" not in cause]
    report_result(
        bool(causes), f"{len(causes)} verdicts with the causes {set(causes)}; {samples[-1][1]} routes at the end"
    )
