"""A kill during a catch-up of over 1,000 rows makes the next start delete all of that owner's rows from the table.

Promises: "A restarted agent continues from its previous table, so it remembers every row and every stop"
(docs/guarantees.md), "after a kill at any instruction" (crates/zroute-table/README.md); until it is ready "lookups keep
their routes" (crates/zroute-proto/README.md); a restart within 4 s changes no route (docs/guarantees.md).
Expected: a proxy beside n1 always has a route, fresh or last known, to an instance of the healthy n0 that never
changed.
Got: the start removes n0 from the table, so the proxy has no route until n1 has loaded all of n0's rows again.

--control kills n1 after the merge. --isolate also cuts n1 off at the kill, and the route then stays away.
"""

# case: fixed K28
# case: fixed K28 -- --isolate

import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import STATUS_NAMES, Table

ROW_COUNT = 100_000

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "the route spreads")
    reader = Table(observer.table_path)
    for attempt in range(2):
        fleet.cut_network([observer])
        owner.commit_changes(
            [make_upsert(f"batch-{attempt}-{index}", f"app-{index % 1000}") for index in range(ROW_COUNT)]
        )
        time.sleep(8)
        initial_size = observer.table_path.stat().st_size
        fleet.heal_network()
        # The file grows when the merge reserves its space.
        deadline = time.monotonic() + 30
        while observer.table_path.stat().st_size < initial_size + 1_000_000:
            assert time.monotonic() < deadline, "the table has not grown within 30 s of the heal"
            time.sleep(0.0005)
        if "--control" in sys.argv:
            fleet.wait_for_equal_digests(30)
        time.sleep(0.02)
        observer.kill()
        if "--isolate" in sys.argv:
            fleet.cut_network([observer])
        had_route = bool(reader.look_up_routes("web")[1])
        observer.start()
        empty_times, statuses, deadline = [], set(), time.monotonic() + 14
        while time.monotonic() < deadline:
            status, routes = reader.look_up_routes("web")
            if not routes:
                empty_times.append(time.monotonic())
                statuses.add(STATUS_NAMES.get(status, status))
            time.sleep(0.002)
        if had_route and empty_times:
            report_result(
                True,
                f"n1 routed web-1 when it was killed, and had no route for {empty_times[-1] - empty_times[0]:.2f} s "
                f"of the 14 s after its start ({', '.join(statuses)})",
            )
        fleet.heal_network()
        wait_until(observer.is_ready, 30, "n1 is ready")
        fleet.wait_for_equal_digests(30)
    report_result(False, "n1 kept its route to web-1 through both restarts")
