"""Each restart renews a short lease again (K52) once long leases remain from eight earlier processes.

Promise: docs/guarantees.md, docs/health.md; docs/health.md: a lease "keeps its age over further [restarts] that keep
the table".
Trigger: the agent restarts repeatedly, and each of its first 8 processes gets one new row with a lease of an hour. Then
an instance with a lease of 5 s crashes, and the agent goes on restarting every 3 s.
Expected: no route after 18 s of accepted renewals. Got: a fresh route.
--control writes the 8 rows without leases.
"""

# case: fixed K52

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import try_restart_node

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    for index in range(8):
        owner.commit_changes([make_upsert(f"job-{index}", "job", **({} if IS_CONTROL else {"ttl_seconds": 3600}))])
        assert try_restart_node(owner)
        time.sleep(1.5)
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=5)])
    wait_until(lambda: peer.get_route_ids("web"), 5, "the route arrives")
    for _ in range(6):
        assert try_restart_node(owner)
        time.sleep(3)
    route_ids = peer.get_route_ids("web")
    report_result(bool(route_ids), f"the peer's fresh routes for an unrenewed lease of 5 s, after 18 s: {route_ids}")
