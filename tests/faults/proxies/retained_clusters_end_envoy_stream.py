"""In an incomplete table the agent sends Envoy over 10,000 clusters, then refuses its stream, so Envoy misses every
stop.

Promise (P6, docs/guarantees.md, docs/xds.md): Envoy follows a stop at most 1.4 s after its agent. The table never has
more than 5,101 apps.
Trigger: Envoy without `zroute.apps`; its server is cut off; 5,100 apps end and 5,100 others start; an instance of
another app stops.
Expected: no request reaches the stopped instance. Got: half of them do, for as long as the table is incomplete. The
agent keeps the clusters of the ended apps, and answers Envoy's endpoint request for all of them with
RESOURCE_EXHAUSTED, on each new stream.
--control starts 4,800 apps, so that the sum stays below 10,000.
"""

# case: fixed timed K112

import sys
import time

from connectors_support import APP, create_fleet, get_address, probe_proxy, start_backend, start_proxy, write_instances
from harness import make_upsert, report_result, wait_until


def write_apps(prefix: str, app_count: int) -> None:
    node.commit_changes(
        [make_upsert(f"job-{index}", f"{prefix}-{index}", address=get_address(9)) for index in range(app_count)]
    )


with create_fleet(["nrt", "nrt", "syd"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, [0, 1])
    write_apps("first", 5100)
    start_proxy(fleet, "envoy", [(f"zroute.apps: [{APP}]", "unused: key")])
    fleet.cut_network([node])
    wait_until(lambda: node.get_route_ids("idle") is None, 20, "the table is incomplete")
    write_apps("second", 4800 if "--control" in sys.argv else 5100)
    time.sleep(20)
    write_instances(node, [0], "stopped")
    time.sleep(15)
    assert node.get_route_ids(APP) == ["i1"]
    bodies = [probe_proxy("envoy").body for _ in range(40)]
    assert get_address(1) in bodies, bodies[0]
    stopped_count = bodies.count(get_address(0))
    report_result(
        stopped_count > 0, f"15 s after the stop, {stopped_count} of 40 requests reached the stopped instance"
    )
