"""The lease of a crashed instance never expires while its owner's agent restarts more often than the lease's duration.

Promise: docs/health.md, a lease ends the route when its writer stops; docs/guarantees.md, a restart "may cost time, but
never a right answer"; docs/guarantees.md.
Trigger: the agent is killed and started again each time that it has accepted renewals for 7 s. Nothing renews the lease
of 10 s.
Expected: a peer has no route once the agent has accepted renewals for 35 s in all.
Got: a fresh route.
--control leaves the restarts out. --delete-table deletes the table at each.
"""

# case: fixed K52
# case: fixed K52 -- --delete-table

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import try_restart_node

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=10)])
    wait_until(lambda: peer.get_route_ids("web"), 5, "the route arrives")
    for _ in range(5):
        if "--delete-table" in sys.argv:
            owner.kill()
            owner.table_path.unlink()
        assert IS_CONTROL or try_restart_node(owner)
        time.sleep(7)
    route_ids = peer.get_route_ids("web")
    report_result(bool(route_ids), f"the peer's fresh routes for an unrenewed lease of 10 s, after 35 s: {route_ids}")
