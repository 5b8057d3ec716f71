"""While a large app changes often, zroute_wait_for_route with a filter spins and ignores its timeout.

Promise: LIB-9 and SEL-9; zroute.h: it blocks "for `timeout_ms`. It does not poll".
Trigger: a caller waits 100 ms for a release that no instance has yet. The app has 60,000 rows with distinct metadata,
and its owner keeps changing one weight. No fault.
Expected: ZROUTE_NO_ROUTE after about 100 ms.
Got: the call uses a whole core, and returns seconds later, or only when the writes end.
Cause: crates/zroute-table/src/reader/waiting.rs:110 loops without yielding while each pick overlaps a change, and :124
checks the timeout only after a yield. K1016 reaches the same loop through a kill.
--control changes a row of another app at the same rate.
"""

# case: fixed K1123

import ctypes
import http.client
import itertools
import json
import threading
import time

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result
from library_client import NO_ROUTE, Table, create_query, wrap_string

ROW_COUNT, TIMEOUT_MS, MAX_CPU_TIME_S, WRITE_DURATION_S = 60_000, 100, 0.5, 10


def change_weights(writer_index: int) -> None:
    connection = http.client.HTTPConnection(node.ip, API_PORT)
    for index in itertools.takewhile(lambda _: time.monotonic() < end_time, itertools.count()):
        row = make_upsert(f"busy{writer_index}", "other" if IS_CONTROL else "web", weight=index % 1000 + 1)
        connection.request("POST", "/v1/transactions", json.dumps({"changes": [row]}))
        connection.getresponse().read()
        write_times.append(time.monotonic())


with Fleet(1) as fleet:
    (node,) = fleet.nodes
    for start in range(0, ROW_COUNT, 10_000):
        labels = {f"label-{index}": "v2" for index in range(20)}
        node.commit_changes(
            [
                make_upsert(f"i{index}", "web", metadata={**labels, "machine": str(index), "release": "v1"})
                for index in range(start, start + 10_000)
            ]
        )
    table, query = Table(node.table_path), create_query(metadata={"release": "v2"})
    end_time, write_times, results = time.monotonic() + WRITE_DURATION_S, [], []
    writers = [threading.Thread(target=change_weights, args=[index]) for index in range(2)]
    for writer in writers:
        writer.start()
    while time.monotonic() < end_time:
        start_time, start_cpu_time = time.monotonic(), time.thread_time()
        status = table.library.zroute_wait_for_route(
            table.handle, wrap_string("web"), ctypes.byref(query), ctypes.c_uint64(TIMEOUT_MS)
        )
        assert status == NO_ROUTE, f"the status is {status}"
        results.append((time.thread_time() - start_cpu_time, time.monotonic() - start_time))
    for writer in writers:
        writer.join()

cpu_time_s, duration_s = max(results)
report_result(
    cpu_time_s > MAX_CPU_TIME_S,
    f"a wait of {TIMEOUT_MS} ms took {duration_s:.2f} s and {cpu_time_s:.2f} s of CPU time, "
    f"at {len(write_times) // WRITE_DURATION_S} writes a second",
)
