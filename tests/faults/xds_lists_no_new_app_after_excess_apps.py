"""After the table has had over 10,000 apps for a moment, Envoy gets no cluster for a new app for 5 minutes.

Promise: without `zroute.apps`, every app with a running instance is a cluster within 1 s, unless the table has over
10,000 apps (docs/xds.md).
Trigger: one write adds 10,000 apps, and is undone 3 s later. Then the app `search` starts, and the table has two apps.
Expected: Envoy routes `search` within a few seconds.
Got: 503 for 300 s, since the agent does not list the apps again for that stream.
--control adds 100 apps. --wait measures the whole delay.
"""

import sys
import time

from connectors_support import APP, create_fleet, probe_proxy, start_backend, start_proxy, write_instances
from harness import make_upsert, report_result, wait_until

app_count = 100 if "--control" in sys.argv else 10_000
timeout_s = 330 if "--wait" in sys.argv else 30

with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, [0])
    start_proxy(fleet, "envoy", [(f"zroute.apps: [{APP}]", "{}")])
    node.commit_changes([make_upsert(f"extra-{index}", f"extra-{index}") for index in range(app_count)])
    time.sleep(3)
    node.commit_changes([{"op": "delete", "id": f"extra-{index}"} for index in range(app_count)])
    write_instances(node, [1], app="search")
    assert len(node.get_json("/v1/apps")["apps"]) == 2
    try:
        delay_s = wait_until(lambda: probe_proxy("envoy", "search").status == 200, timeout_s)
    except TimeoutError:
        report_result(
            True, f"with 2 apps in the table, Envoy answers {probe_proxy('envoy', 'search').status} after {timeout_s} s"
        )
    report_result(delay_s > 10, f"Envoy routed the new app after {delay_s:.1f} s")
