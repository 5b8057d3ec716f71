"""Checks of one app that hang keep another app's crashed instance routed.

Promise (docs/concepts.md, docs/health.md): a row whose check and its confirmation fail is `unhealthy`, so with an
interval of 1 s within about 2 s.
Trigger: 12,000 instances of one app accept connections but do not answer; their HTTP checks have an interval of 20 s,
and so a timeout of 10 s. Then an instance of another app, checked each second, exits.
Expected: it is unrouted within 5 s. Got: it stays a fresh route, since all checks share one queue and 4,096
connections.
--control has 3,000 hanging instances.
"""

# case: fixed K116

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
    node.commit_changes([make_upsert("web-1", "web", check={"type": "tcp"})])
    wait_until(lambda: node.get_route_ids("web"), 10, "the check passes")
    check = {"type": "http", "path": "/", "interval_seconds": 20}
    node.commit_changes(
        [
            make_upsert(f"job-{index}", "job", address="127.0.0.3:8080", check=check)
            for index in range(3000 if "--control" in sys.argv else 12_000)
        ]
    )
    time.sleep(5)
    instance.close()
    delay_s = wait_until(lambda: node.get_route_ids("web") == [], 90, "the instance is unrouted")
    report_result(delay_s > 5, f"the crashed instance stayed routed for {delay_s:.1f} s")
