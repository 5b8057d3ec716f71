"""A restart of an agent discards all rows of a healthy owner, if it lacks one of its writes and holds over 1,000 later
deletes.

Promise: docs/guarantees.md, "A restarted agent continues from its previous table, so it remembers every row and every
stop"; crates/zroute-proto/README.md, docs/runbook.md, "lookups keep their routes" and "a restart within 4 s changes no
route".
Trigger: the observer's link carries 8 Mbit/s. The owner commits 20 MB of rows and then deletes 1,200 others. The
deletes overtake the bulk write, and the observer's agent restarts (SIGTERM) before that has arrived.
Expected: web-1, which has not changed, stays a route on the observer, at least as a last known one.
Got: the observer has no route for it, not even a stale one, until it has fetched the whole owner again.
--control deletes 900 rows.
"""

# case: fixed K29

import signal

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from library_client import STATUS_NAMES, Table
from polling import sample_values
from workloads import make_bulk_upserts

with Fleet(3) as fleet:
    owner, other, observer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web"), *make_bulk_upserts(1200, app="old")])
    fleet.wait_for_all(lambda node: len(node.get_rows()) == 1201, 10)
    reader = Table(observer.table_path)
    fleet.drop_packets([owner, other], [observer], "limit rate over 1000 kbytes/second")
    owner.commit_changes(make_bulk_upserts(100_000, 200))
    delete_count = 900 if IS_CONTROL else 1200
    for first in range(0, delete_count, 300):
        owner.commit_changes([{"op": "delete", "id": f"old-{index}"} for index in range(first, first + 300)])
    wait_until(
        lambda: observer.get_json("/v1/status")["row_count"] == 1201 - delete_count,
        10,
        "the deletes overtake the bulk write",
    )
    observer.kill(signal.SIGTERM)
    observer.start()
    samples = sample_values(lambda: STATUS_NAMES[reader.list_routes("web")[0]], 45)
    report_result(
        any("NO_ROUTE" in status for _, status in samples),
        f"lookups of web on the observer, by seconds since its restart: {samples}",
    )
