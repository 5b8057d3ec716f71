"""An Envoy that reconnects while it has no cluster gets no app for as long as the table is incomplete.

Promise (docs/concepts.md, docs/xds.md): without `zroute.apps`, every app with a running instance is a cluster within 1
s, and in an incomplete table an app with a live route still gets it.
Trigger: Envoy runs while no app does. Its agent restarts, and is later cut off from its peers. A local instance then
starts.
Expected: Envoy routes to it within seconds. Got: 503 until the cut ends, while /v1/routes gives the route as fresh.
--control leaves out the restart.
"""

# case: fixed K117

import signal
import sys
import time

from connectors_support import APP, create_fleet, probe_proxy, start_backend, start_proxy, write_instances
from harness import report_result, wait_until

with create_fleet(["nrt", "nrt", "syd"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    start_proxy(fleet, "envoy", [(f"zroute.apps: [{APP}]", "unused: key")], waits_for_route=False)
    wait_until(lambda: probe_proxy("envoy").status, 30, "Envoy listens")
    if "--control" not in sys.argv:
        node.kill(signal.SIGTERM)
        node.start()
        wait_until(node.is_ready, 30, "the agent is ready")
        time.sleep(2)
    fleet.cut_network([node])
    wait_until(lambda: node.get_route_ids("idle") is None, 20, "the table is incomplete")
    write_instances(node, [0])
    time.sleep(10)
    assert node.get_route_ids(APP) == ["i0"], "the local instance has no fresh route"
    status = probe_proxy("envoy").status
    report_result(status != 200, f"10 s after the instance started, Envoy answers {status}")
