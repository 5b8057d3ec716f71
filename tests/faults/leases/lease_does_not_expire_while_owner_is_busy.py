"""A lease does not expire while other clients keep its owner busy with large writes, on a healthy disk.

Promise: docs/health.md, "A lease ends the route when the row is not written for ttl_seconds"; docs/guarantees.md.
Trigger: no fault. Four clients repeat transactions of 20,000 unchanged rows, which take no version and use no disk.
Expected: web-1, with ttl_seconds 2 and no renewal, is unrouted after about 2 s.
Got: it stays a fresh route for many times that.
--control leaves the other clients out.
"""

# case: fixed K50

import json
import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import is_true_within
from workloads import make_bulk_upserts

with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    is_finished, latencies_s = threading.Event(), []

    def repeat_transaction(body):
        while not is_finished.is_set():
            start = time.monotonic()
            assert owner.send_request("POST", "/v1/transactions", body)[0] == 200
            latencies_s.append(time.monotonic() - start)

    bodies = [
        json.dumps(
            {"changes": [{**upsert, "ttl_seconds": 60} for upsert in make_bulk_upserts(20_000, app=f"batch{index}")]}
        ).encode()
        for index in range(0 if IS_CONTROL else 4)
    ]
    threads = [threading.Thread(target=repeat_transaction, args=(body,), daemon=True) for body in bodies]
    for thread in threads:
        thread.start()
    time.sleep(3)
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=2)])
    write_time = time.monotonic()
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 2)
    is_true_within(lambda: not observer.get_route_ids("web"), 30)
    delay_s = time.monotonic() - write_time
    is_finished.set()
    for thread in threads:
        thread.join()
    report_result(
        delay_s > 6,
        f"web-1 with ttl_seconds 2 was routed for {delay_s:.1f} s (the wait ends at 30 s); "
        f"the slowest of {len(latencies_s)} other writes took {max(latencies_s, default=0):.2f} s",
    )
