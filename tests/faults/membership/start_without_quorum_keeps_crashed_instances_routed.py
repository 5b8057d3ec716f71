"""An agent that waits for a quorum keeps its rows routed on its peers, but ends no lease, fails no check and takes no stop.

Promises: docs/health.md (a lease or a failed check ends the route), docs/concepts.md (a fresh answer's routes are
running), docs/runbook.md (each side of a cut keeps working).
Trigger: two of five servers are cut off. The agent of one restarts without its table and without a reboot, as in a new
container or with another `table-path`. Its leased instance and its checked instance then crash.
Expected: within 30 s the other server gives no fresh route to them.
--control keeps the table.
"""

# case: fixed K139

import socket
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import is_true_within

with Fleet(5) as fleet:
    owner, observer = minority = fleet.nodes[:2]
    time.sleep(3)
    with socket.create_server(("127.0.0.2", 8080), backlog=4096):
        owner.commit_changes(
            [make_upsert("leased", "web", ttl_seconds=5), make_upsert("checked", "web", check={"type": "tcp"})]
        )
        fleet.wait_for_all(lambda node: len(node.get_route_ids("web") or []) == 2, 4, "both instances are routed")
        fleet.cut_network(minority)
        owner.kill()
        if not IS_CONTROL:
            owner.table_path.unlink()
        owner.start()
    time.sleep(15)
    is_true_within(lambda: observer.get_route_ids("web") == [], 25)
    routes = observer.get_route_ids("web")
    stop_status = owner.send_request("POST", "/v1/stop", {"ids": ["leased", "checked"]})[0]
report_result(bool(routes), f"fresh routes up to 40 s after the crashes: {routes}; a stop gets HTTP {stop_status}")
