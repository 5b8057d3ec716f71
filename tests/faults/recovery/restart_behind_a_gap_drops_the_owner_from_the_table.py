"""A regular restart deletes all of an owner's rows from the table if over 1,000 of its deletes have overtaken a bulk
write.

Promises: "A restarted agent continues from its previous table, so it remembers every row and every stop"
(docs/guarantees.md); until it is ready "lookups keep their routes" (crates/zroute-proto/README.md); a restart within 4
s changes no route (docs/guarantees.md).
Expected: a proxy beside n1 always has a route, fresh or last known, to an instance of the healthy n0 that never
changed.
Got: after SIGTERM and a start, the proxy has no route until n1 has loaded all of n0's rows again over its slow link.

--control deletes 900 rows instead of 1,200.
"""

# case: fixed K29

import random
import signal
import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import Table

delete_count = 900 if "--control" in sys.argv else 1200

with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    owner.commit_changes(
        [make_upsert("web-1", "web")] + [make_upsert(f"old-{index}", "old") for index in range(delete_count)]
    )
    fleet.wait_for_equal_digests(20)
    reader = Table(observer.table_path)
    fleet.drop_packets([owner], [observer], "limit rate over 500 kbytes/second")
    owner.commit_changes(
        [make_upsert(f"new-{index}", "new", metadata={"token": random.randbytes(250).hex()}) for index in range(20_000)]
    )
    for start in range(0, delete_count, 100):
        owner.commit_changes([{"op": "delete", "id": f"old-{index}"} for index in range(start, start + 100)])
    wait_until(lambda: not reader.look_up_routes("old")[1], 20, "n1 applies the deletes")
    assert not reader.look_up_routes("new")[1], "the bulk write has arrived before the deletes"
    observer.kill(signal.SIGTERM)
    assert reader.look_up_routes("web")[1], "the route is missing before the start"
    observer.start()
    empty_times, deadline = [], time.monotonic() + 20
    while time.monotonic() < deadline:
        if not reader.look_up_routes("web")[1]:
            empty_times.append(time.monotonic())
        time.sleep(0.002)
    report_result(
        bool(empty_times),
        f"n1 had no route to web-1 for {empty_times[-1] - empty_times[0] if empty_times else 0:.1f} s after its restart",
    )
