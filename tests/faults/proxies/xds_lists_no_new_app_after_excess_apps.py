"""After the table has had over 10,000 apps for a moment, Envoy gets no cluster for a new app for 5 minutes.

Promise: without `zroute.apps`, every app with a running instance is a cluster within 1 s, unless the table has over
10,000 apps (docs/xds.md).
Trigger: Envoy has loaded 9,999 apps. One write adds two more, and is undone 3 s later. Then the app `search` starts.
Expected: Envoy routes `search` within a few seconds.
Got: 503 for 300 s, since the agent does not list the apps again for that stream.
--control adds one app, which stays within the limit. --wait measures the whole delay.
"""

# case: fixed K71

import sys
import time

from connectors_support import APP, create_fleet, probe_proxy, start_backend, start_proxy, write_instances
from harness import make_upsert, report_result, wait_until

MAX_APP_COUNT = 10_000
excess_apps = ["excess-0"] if "--control" in sys.argv else ["excess-0", "excess-1"]
timeout_s = 330 if "--wait" in sys.argv else 30

with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, [0])
    # This write precedes the trigger, since it becomes visible in slices and Envoy needs seconds to load them.
    node.commit_changes([make_upsert(f"extra-{index}", f"extra-{index}") for index in range(MAX_APP_COUNT - 2)])
    start_proxy(fleet, "envoy", [(f"zroute.apps: [{APP}]", "{}")], waits_for_route=False)
    wait_until(lambda: probe_proxy("envoy").status == 200, 120, "Envoy loads the clusters")
    node.commit_changes([make_upsert(app, app) for app in excess_apps])
    time.sleep(3)
    node.commit_changes([{"op": "delete", "id": app} for app in excess_apps])
    write_instances(node, [1], app="search")
    assert len({row["app"] for row in node.get_rows().values()}) == MAX_APP_COUNT
    try:
        delay_s = wait_until(lambda: probe_proxy("envoy", "search").status == 200, timeout_s)
    except TimeoutError:
        status = probe_proxy("envoy", "search").status
        report_result(True, f"with {MAX_APP_COUNT} apps in the table, Envoy answers {status} after {timeout_s} s")
    report_result(delay_s > 10, f"Envoy routed the new app after {delay_s:.1f} s")
