"""zroute_lookup with a limit of 0 returns ZROUTE_NO_ROUTE for an app that has a running instance.

Promise (docs/guarantees.md, docs/libzroute.md): ZROUTE_NO_ROUTE means that no routable instance matches.

Expected: ZROUTE_OK with an empty list, or ZROUTE_ERROR_ARGUMENT as in Go.
Got: ZROUTE_NO_ROUTE.
--control uses a limit of 1.
"""

# case: fixed K77

import sys

from harness import Fleet, make_upsert, report_result
from library_client import NO_ROUTE, Table

with Fleet(1) as fleet:
    fleet.nodes[0].commit_changes([make_upsert("web-1", "web")])
    status, _ = Table(fleet.nodes[0].table_path).list_routes("web", limit=int("--control" in sys.argv))
    report_result(status == NO_ROUTE, f"status {status}")
