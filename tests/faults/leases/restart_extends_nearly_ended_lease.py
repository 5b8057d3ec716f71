"""The first restart after a lease's last renewal starts the lease again.

Promise: docs/health.md, a lease keeps its age over a restart.
Trigger: two leases of 10 s, of which one is renewed after 8 s. The agent is then killed and started again.
Expected: within 6 s only the renewed one is routed. Got: both are.
--control leaves the restart out.
"""

# case: fixed K52

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import try_restart_node
from polling import is_true_within

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    rows = [make_upsert(row_id, "web", ttl_seconds=10) for row_id in ("renewed", "crashed")]
    owner.commit_changes(rows)
    time.sleep(8)
    owner.commit_changes(rows[:1])
    assert IS_CONTROL or try_restart_node(owner)
    has_expired = is_true_within(lambda: peer.get_route_ids("web") == ["renewed"], 6)
    report_result(not has_expired, f"the peer's fresh routes: {peer.get_route_ids('web')}")
