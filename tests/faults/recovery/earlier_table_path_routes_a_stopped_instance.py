"""After a change of table-path and its rollback, the agent resumes the outdated table and routes an instance that it
saw stop.

Promises: a server never routes to an instance that it has shown as stopped, "also across its own restart" (P6), not
even in a stale answer (docs/concepts.md); no version goes backward (P2). A move of data-dir and back does the same with
the default table-path.
Expected: n1 does not return web-1 after the rollback.
Got: HTTP and the library return its older, running version as last known, for as long as n1 does not hear the owner's
rows.

--control keeps one table-path.
"""

# case: fixed K34

import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import Table
from lifecycle import wait_for_writes

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "the route spreads")
    first_path = observer.table_path
    observer.kill(15)
    if "--control" not in sys.argv:
        observer.table_path = first_path.with_suffix(".second")
    observer.start()
    wait_until(observer.is_ready, 30, "n1 is ready")
    stop_version = owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: observer.get_rows()["n0", "web-1"]["state"] == "stopped", 20, "n1 shows the stop")
    observer.kill(15)
    observer.table_path = first_path
    fleet.cut_network([observer])
    observer.start()
    # An outdated table counts as lost, so the start waits for its peers. The answers are sampled before and after that.
    wait_until(lambda: observer.get_json("/v1/status"), 30, "n1 listens")
    reader, routes, table_routes = Table(observer.table_path), [], {}
    for sample_index in range(130):
        if sample_index == 120:
            fleet.heal_network()
            wait_for_writes(observer)
        if observer.send_request("GET", "/v1/routes/web?stale=true")[0] == 200:
            routes = routes or observer.get_json("/v1/routes/web?stale=true")["routes"]
        table_routes.update(reader.look_up_routes("web")[1])
        time.sleep(0.1)
    report_result(
        bool(routes or table_routes),
        f"n1 showed the stop as version {stop_version}; after its restart HTTP gives "
        f"{[(route['id'], route['state'], route['version']) for route in routes]} and the library {table_routes}",
    )
