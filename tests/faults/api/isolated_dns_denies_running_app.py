"""DNS answers a plain NXDOMAIN for a running app, although the agent hears no peer and cannot know.

Promise: docs/guarantees.md, "An empty answer is fresh only if the agent knows that no instance runs";
docs/guarantees.md.
Trigger: the observer counts the owner as dead and is then cut off, while the owner returns. The query has no EDNS.
Expected: SERVFAIL or the last known route, since HTTP calls the same answer stale.
Got: NXDOMAIN, which is indistinguishable from a fresh one.
--control leaves the cut out.
"""

# case: open-strict K69

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node
from network_clients import query_dns

NXDOMAIN = 3

with Fleet(3) as fleet:
    owner, other, observer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: query_dns(observer, "web")[2], 10, "the route arrives")
    owner.kill()
    wait_until(lambda: observer.get_route_ids("web") == [], 20, "the owner is dead")
    if not IS_CONTROL:
        fleet.cut_network([observer])
    restart_node(owner)
    wait_until(lambda: other.get_route_ids("web") == ["web-1"], 20, "the owner returns")
    time.sleep(16)
    code = query_dns(observer, "web", use_edns=False)[0]
    report_result(
        code == NXDOMAIN, f"the response code is {code}; the fresh HTTP answer is {observer.get_route_ids('web')}"
    )
