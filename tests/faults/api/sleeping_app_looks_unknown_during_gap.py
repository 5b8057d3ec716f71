"""A peer answers, fresh, that an app can neither be routed nor started, although it always had a suspended row.

Promise (docs/recipes.md#scale-to-zero): an app without a route and without a startable instance is unknown.
(docs/concepts.md): a fresh answer is current, and an overtaking or partly applied change gives stale answers.
Trigger: no fault. A deploy writes the next suspended instance of `shop` in a transaction of 20,000 rows, waits for the
acknowledgement, and then deletes the previous one.
Expected: each fresh answer of a peer has a startable instance, and `"sleeping": true`.
Got: the delete overtakes the large transaction. The gap list records only lost routes, so both lookups are fresh and
empty, and a proxy fails the request instead of waking the app.
--control writes the next instance in a transaction of its own, before the large one.
"""

# case: fixed K1022

import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from workloads import make_bulk_upserts, start_thread

DEPLOY_COUNT = 6


def record_wrong_answers() -> None:
    while not is_finished.wait(0.002):
        # A stale answer is an error object.
        bodies = [observer.get_json(f"/v1/routes/shop{query}") for query in ("", "?startable=true")]
        if all(body == {"app": "shop", "routes": []} for body in bodies):
            wrong_answer_times.append(time.monotonic())


with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    owner.commit_changes([make_upsert("shop-0", "shop", "suspended")])
    fleet.wait_for_equal_digests(10)
    wrong_answer_times: list[float] = []
    is_finished, durations_ms = threading.Event(), []
    thread = start_thread(record_wrong_answers)
    for index in range(1, DEPLOY_COUNT + 1):
        next_row, previous_count = make_upsert(f"shop-{index}", "shop", "suspended"), len(wrong_answer_times)
        if IS_CONTROL:
            owner.commit_changes([next_row])
            fleet.wait_for_equal_digests(30)
        owner.commit_changes([*make_bulk_upserts(20_000, 50), next_row])
        owner.commit_changes([{"op": "delete", "id": f"shop-{index - 1}"}])
        fleet.wait_for_equal_digests(30)
        if len(wrong_answer_times) > previous_count:
            durations_ms.append(round((wrong_answer_times[-1] - wrong_answer_times[previous_count]) * 1000))
    assert thread.is_alive(), "the probe has failed"
    is_finished.set()
    thread.join()
    report_result(
        bool(wrong_answer_times),
        f"{len(durations_ms)} of {DEPLOY_COUNT} deploys gave {len(wrong_answer_times)} wrong fresh answers, "
        f"for {durations_ms} ms",
    )
