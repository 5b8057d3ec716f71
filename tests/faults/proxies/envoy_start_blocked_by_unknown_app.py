"""While the table is incomplete, one app without instances keeps a starting Envoy from serving any app for 15 s.

Promise: in an incomplete table, an app with a live route still gets it (docs/concepts.md), and the example fails no
request while a healthy instance exists (docs/proxies.md).
Trigger: `zroute.apps` lists `checkout`, which runs on the local server, and `idle`, which has no instance. The server
is cut off, and Envoy is started.
Expected: Envoy routes `checkout` within a few seconds, as it does with a complete table.
Got: its port refuses connections for 15 s. The agent sends the cluster `idle` but never its endpoints, and the cluster
has no `initial_fetch_timeout`, so Envoy waits the default time before it opens its listeners.
--control lists only `checkout`.
"""

# case: fixed K71

import sys

from connectors_support import APP, create_fleet, probe_proxy, start_backend, start_proxy, write_instances
from harness import report_result, wait_until

MAX_START_TIME_S = 8

with create_fleet(["nrt", "nrt", "syd"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, [0])
    fleet.cut_network([node])
    wait_until(lambda: node.get_route_ids("idle") is None, 20, "the table is incomplete")
    assert node.get_route_ids(APP) == ["i0"], "the local instance has no fresh route"
    replacements = [] if "--control" in sys.argv else [(f"[{APP}]", f"[{APP}, idle]")]
    start_proxy(fleet, "envoy", replacements, waits_for_route=False)
    start_time_s = wait_until(lambda: probe_proxy("envoy").status == 200, 40, "Envoy routes a request")
    report_result(
        start_time_s > MAX_START_TIME_S, f"Envoy routed its first request for {APP} after {start_time_s:.1f} s"
    )
