"""A first check ages while it is preempted and queued, so a restart makes its healthy row `unhealthy`.

Promises: G1, H10; docs/health.md (across restarts only "the time for which those checks have run adds up").
Trigger: 64 healthy instances answer in 1.5 s, with a timeout of 2 s. The agent has 128 descriptors, and so 64 checks at a
time. It restarts, new rows with hanging checks preempt the first checks, and it restarts again 5 s later.
--control does not write the hanging rows. --no-restart leaves out the second restart.
Expected: all 64 stay routed, since each attempt that ends passes.
"""

# case: fixed K420

import contextlib
import http.server
import socket
import sys
import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import try_restart_node
from polling import sample_values

ROW_COUNT = 64


class SlowHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        time.sleep(1.5)
        with contextlib.suppress(OSError):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


class Backend(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


def make_checked_row(instance_id, app, port, interval_s):
    check = {"type": "http", "path": "/", "interval_seconds": interval_s}
    return make_upsert(instance_id, app, address=f"127.0.0.2:{port}", check=check)


threading.Thread(target=Backend(("127.0.0.2", 8080), SlowHandler).serve_forever, daemon=True).start()
fleet = Fleet(3)
owner, observer = fleet.nodes[:2]
owner.command_prefix = ["prlimit", "--nofile=128:128"]
with fleet, socket.create_server(("127.0.0.2", 8081), backlog=4096):
    owner.commit_changes([make_checked_row(f"web-{index}", "web", 8080, 4) for index in range(ROW_COUNT)])
    wait_until(lambda: len(observer.get_route_ids("web") or []) == ROW_COUNT, 20, "all checks pass")
    assert try_restart_node(owner)
    time.sleep(0.3)
    if not IS_CONTROL:
        owner.commit_changes([make_checked_row(f"job-{index}", "job", 8081, 14 + index % 7) for index in range(140)])
    time.sleep(5)
    assert len(observer.get_route_ids("web") or []) == ROW_COUNT
    if "--no-restart" not in sys.argv:
        assert try_restart_node(owner)
    samples = sample_values(lambda: len(observer.get_route_ids("web") or []), 15)
lowest_count = min(count for _, count in samples)
report_result(
    lowest_count < ROW_COUNT,
    f"as few as {lowest_count} of {ROW_COUNT} healthy instances were routed; (seconds, routes): {samples[:2]} ... {samples[-1]}",
)
