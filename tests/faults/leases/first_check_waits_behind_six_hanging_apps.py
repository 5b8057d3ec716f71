"""A healthy new instance waits about 7 s for its first check after six other apps have begun to hang, one after the other.

Promise (docs/health.md): the first check runs at once, and checks that hang leave connections to other apps, unless
thousands of apps hang.
Trigger: six apps whose instances accept no request are written in turn. Then a healthy instance of another app is written.
Expected: it is routed within 3 s.
--control writes the same instances as one app.
"""

# case: fixed timed K186

import resource
import socket
import time

from api_helpers import Instance
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 8192, "RLIMIT_NOFILE must exceed 8192"
with Fleet(1) as fleet, socket.create_server(("127.0.0.3", 8080)):
    node, instance = fleet.nodes[0], Instance("127.0.0.2", 8080)
    fields = {"address": "127.0.0.3:8080", "check": {"type": "http", "path": "/", "interval_seconds": 30}}
    for app_index, row_count in enumerate([3200, 400, 50, 10, 2, 1]):
        app = "job" if IS_CONTROL else f"job{app_index}"
        node.commit_changes([make_upsert(f"job-{app_index}-{index}", app, **fields) for index in range(row_count)])
        time.sleep(0.2 + row_count / 2500)
    node.commit_changes([make_upsert("web-1", "web", check={"type": "tcp", "interval_seconds": 60})])
    delay_s = wait_until(lambda: node.get_route_ids("web"), 60, "the check passes")
    report_result(delay_s > 3, f"the healthy instance was routed after {delay_s:.1f} s")
