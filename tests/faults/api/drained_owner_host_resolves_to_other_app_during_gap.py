"""K1220: during a large write of a drained server, its app's host resolves, fresh, to another app's wildcard.

Promise (docs/recipes.md#custom-domains): a host belongs to the app of any stored row, whatever its state, and an exact
name wins. (docs/concepts.md): a host that is lost to a part of a large transaction is stale until the rest is applied.
Trigger: no fault. A drained server holds the only row of `shop`. One transaction of 20,000 rows deletes that row first,
and writes its successor last. The app `landing` has *.example.org.
Expected: each fresh answer of a peer for shop.example.org is `shop`.
Got: `landing`, between the first and the last slice. This is K1021, for a drained owner.
Cause: `update_gap` in zroute-proto/src/replicas/gaps.rs gives a drained owner no gap, but its rows still claim hosts.
--control leaves out the drain.
"""

# case: fixed K1220

import collections
import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked
from workloads import make_bulk_upserts, start_thread

HOST = "shop.example.org"


def record_answers() -> None:
    while not is_finished.wait(0.002):
        # A stale answer has no app.
        answer_counts[observer.get_json(f"/v1/hosts/{HOST}").get("app", "stale")] += 1


with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    owner.commit_changes([make_upsert("shop-0", "shop", hosts=[HOST])])
    observer.commit_changes([make_upsert("landing-1", "landing", hosts=["*.example.org"])])
    if not IS_CONTROL:
        run_checked(owner, "drain", "--wait")
    fleet.wait_for_equal_digests(10)
    answer_counts, is_finished = collections.Counter(), threading.Event()
    thread = start_thread(record_answers)
    for index in range(1, 5):
        delete, start = {"op": "delete", "id": f"shop-{index - 1}"}, make_upsert(f"shop-{index}", "shop", hosts=[HOST])
        owner.commit_changes([delete, *make_bulk_upserts(20_000, 50), start])
        fleet.wait_for_equal_digests(30)
        time.sleep(0.3)
    assert thread.is_alive(), "the probe has failed"
    is_finished.set()
    thread.join()
    report_result(answer_counts["landing"] > 0, f"answers for {HOST}: {dict(answer_counts)}")
