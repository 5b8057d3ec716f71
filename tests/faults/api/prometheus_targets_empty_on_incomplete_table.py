"""An agent that hears no peer tells Prometheus, with status 200, that a running app has no instance.

Promise: docs/guarantees.md (an empty answer is fresh only if the agent knows that no instance runs), docs/concepts.md (HTTP reports a stale answer as 503). Prometheus keeps its targets after an error, and drops them after
an empty list. The agent is cut off for 10 s. Expected: 503, as /v1/routes gives, or the last known instance. Got: 200
and [].
--control: no cut.
"""

# case: fixed K59

import json
import sys
import time

from harness import Fleet, make_upsert, report_result

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10, "the route")
    if "--control" not in sys.argv:
        fleet.cut_network([observer])
    time.sleep(10)
    status, body = observer.send_request("GET", "/v1/prometheus/targets?app=web")
    route_status, _ = observer.send_request("GET", "/v1/routes/web")
report_result(
    status == 200 and json.loads(body) == [] and route_status == 503,
    f"/v1/prometheus/targets gave {status} {body[:40]!r}, and /v1/routes gave {route_status}",
)
