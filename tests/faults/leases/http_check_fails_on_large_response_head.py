"""An HTTP check fails on a 200 whose head, together with its 1xx responses, exceeds 64 KiB. It passed before 04f5033.

Promise (docs/health.md): an `http` check passes if a GET returns 2xx with at most 1,024 headers. No size is named.
Trigger: no fault. One instance sends 70 headers of 1 KiB. Another sends 35 in a 103 Early Hints, and repeats them in its 200.
--control uses headers of half that size.
Expected: both are routed.
"""

# case: fixed K424

import time

from api_helpers import Instance
from harness import IS_CONTROL, Fleet, make_upsert, report_result

HEADER = b"link: " + b"x" * (504 if IS_CONTROL else 1016) + b"\r\n"
RESPONSES = {
    "hints": b"HTTP/1.1 103 Early Hints\r\n" + HEADER * 35 + b"\r\nHTTP/1.1 200 OK\r\n" + HEADER * 35 + b"\r\n",
    "large": b"HTTP/1.1 200 OK\r\n" + HEADER * 70 + b"\r\n",
}

with Fleet(1) as fleet:
    node = fleet.nodes[0]
    for port, (instance_id, response) in enumerate(RESPONSES.items(), 8080):
        instance = Instance("127.0.0.2", port)
        instance.response = response
        check = {"type": "http", "path": "/"}
        node.commit_changes([make_upsert(instance_id, "web", address=instance.address, check=check)])
    time.sleep(4)
    route_ids = sorted(node.get_route_ids("web"))
report_result(route_ids != sorted(RESPONSES), f"of {sorted(RESPONSES)}, the routes are {route_ids}")
