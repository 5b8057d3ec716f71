"""A watcher that is far behind cannot tell, so it routes to a stopped instance as fresh.

Promise (P6, docs/api.md, docs/concepts.md): a fresh answer's routes are running, and 5 s after the agent's end all
answers are stale. By docs/api.md a watcher's rows are stale only after a `freshness` line that says so, or after 5 s
without any line.
Trigger: a watcher of all apps handles 1,000 lines per second. One write changes 40,000 rows of another app; then an
instance stops.
Expected: 15 s later the watcher has the stop, a `reset` or a stale state. Got: a fresh route to the stopped instance,
since the stop waits behind up to 32 MiB, and no line carries a time.
--control leaves out the large write.
"""

# case: fixed K113

import sys
import time

from api_helpers import Mirror
from harness import Fleet, make_upsert, report_result, wait_until

with Fleet(1) as fleet:
    node = fleet.nodes[0]
    node.commit_changes([make_upsert("web-1", "web")])
    mirror = Mirror(node, line_delay_s=0.001)
    wait_until(lambda: mirror.is_synced, 10, "the watch is synced")
    if "--control" not in sys.argv:
        node.commit_changes([make_upsert(f"job-{index}", "job") for index in range(40_000)])
    node.commit_changes([make_upsert("web-1", "web", "stopped")])
    time.sleep(15)
    is_fresh = (
        mirror.is_synced and not (mirror.is_stale or mirror.has_ended) and time.monotonic() - mirror.last_line_time < 5
    )
    route_ids = [row["id"] for row in mirror.list_routes("web")]
    report_result(
        is_fresh and bool(route_ids), f"15 s after the stop the watcher has the routes {route_ids}; fresh: {is_fresh}"
    )
