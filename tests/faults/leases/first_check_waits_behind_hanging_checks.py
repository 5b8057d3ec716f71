"""A healthy new instance waits about 9 s for its first check behind another app's hanging checks (K55, K116).

Promise: docs/health.md, the first check runs at once; docs/health.md: up to 4,096 checks run at a time.
Trigger: 3,500 instances of one app accept no request; their checks have an interval of 30 s. Then a healthy instance of
another app is written with an interval of 60 s. All intervals from 20 s up have the same timeout, and so share 3,072
connections.
Expected: it is routed within 3 s.
--control has 3,000 hanging instances.
"""

# case: fixed timed K116

import resource
import socket
import sys
import time

from api_helpers import Instance
from harness import Fleet, make_upsert, report_result, wait_until

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 8192, "RLIMIT_NOFILE must exceed 8192"
with Fleet(1) as fleet, socket.create_server(("127.0.0.3", 8080)):
    node, instance = fleet.nodes[0], Instance("127.0.0.2", 8080)
    check, row_count = {"type": "http", "path": "/", "interval_seconds": 30}, 3000 if "--control" in sys.argv else 3500
    node.commit_changes(
        [make_upsert(f"job-{index}", "job", address="127.0.0.3:8080", check=check) for index in range(row_count)]
    )
    time.sleep(1.5)
    node.commit_changes([make_upsert("web-1", "web", check={"type": "tcp", "interval_seconds": 60})])
    delay_s = wait_until(lambda: node.get_route_ids("web"), 60, "the check passes")
    report_result(delay_s > 3, f"the healthy instance was routed after {delay_s:.1f} s")
