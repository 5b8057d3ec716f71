"""A shared-memory pick with a key or a filter takes over 5 ms of CPU time in an app of 100,000 instances, with no fault
or write.

Promise: P4, lookups answer within 5 ms.
Trigger: one owner has all instances of the app. The pick has a key, or a filter that one row matches.
Expected: a median of at most 5 ms. The thread's CPU time is measured, so waiting for a core does not count.
Got: more, and since 0.4.0 only with --largest or --rewrite.
--control has 1,000 instances. --largest has 250,000, the limit of one owner. --rewrite takes the maximum during a bulk
write.
"""

# case: fixed timed K78
# case: open timed K78 -- --largest
# case: open timed K78 -- --rewrite

import os
import statistics
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from library_client import Table

ROW_COUNT = 1000 if IS_CONTROL else 250_000 if "--largest" in sys.argv else 100_000


def measure_pick_ms(**selection) -> float:
    start = time.thread_time()
    assert reader.get_pick_status("web", **selection) == "OK"
    return (time.thread_time() - start) * 1000


with Fleet(1) as fleet:
    node = fleet.nodes[0]
    changes = [
        make_upsert(f"web-{index}", "web", metadata={"release": "v1" if index else "v2", "machine": str(index)})
        for index in range(ROW_COUNT)
    ]
    node.commit_changes(changes)
    reader = Table(node.table_path)
    if "--rewrite" in sys.argv:
        if (writer_pid := os.fork()) == 0:
            os._exit(
                node.send_request(
                    "POST", "/v1/transactions", {"changes": [{**change, "weight": 50} for change in changes]}
                )[0]
                != 200
            )
        longest_ms = 0.0
        while (wait_result := os.waitpid(writer_pid, os.WNOHANG))[0] == 0:
            longest_ms = max(longest_ms, measure_pick_ms(metadata_entry=("release", "v2")))
        assert wait_result[1] == 0, "the rewrite failed"
        report_result(
            longest_ms > 5,
            f"the longest filtered pick during one rewrite of {ROW_COUNT} rows took {longest_ms:.1f} ms of CPU time",
        )
    key_ms = statistics.median(measure_pick_ms(key=f"user-{index}") for index in range(100))
    filter_ms = statistics.median(measure_pick_ms(metadata_entry=("release", "v2")) for _ in range(100))
    report_result(
        max(key_ms, filter_ms) > 5,
        f"median CPU time among {ROW_COUNT} rows: {key_ms:.2f} ms with a key, {filter_ms:.2f} ms with a filter",
    )
