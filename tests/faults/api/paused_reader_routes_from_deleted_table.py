"""After a short pause, a reader gives a fresh route from a deleted table to an instance whose stop was acknowledged.

Promise: docs/guarantees.md, "No interface reports a change before lookups on that server see it"; P6;
docs/guarantees.md.
Trigger: a reader is paused for under 5 s. Meanwhile the agent restarts without its table and acknowledges a stop.
Expected: no lookup that starts after the acknowledgement has a fresh route.
Got: lookups return ZROUTE_OK until the reader's thread has mapped the new file.
--control keeps the table.
"""

# case: fixed K73

import multiprocessing
import os
import signal
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from library_client import Table
from lifecycle import try_restart_node

ATTEMPT_COUNT = 8
context = multiprocessing.get_context("fork")
is_stopped, route_count, late_route_count = (context.RawValue("q", 0) for _ in range(3))


def run_reader() -> None:
    reader, deadline = Table(node.table_path), time.monotonic() + 30
    while time.monotonic() < deadline:
        counter = late_route_count if is_stopped.value else route_count
        counter.value += reader.count_routes("web")[0] == "OK"


with Fleet(2) as fleet:
    node, late_route_counts = fleet.nodes[0], []
    for _ in range(ATTEMPT_COUNT):
        node.commit_changes([make_upsert("web-1", "web")])
        is_stopped.value = route_count.value = late_route_count.value = 0
        process = context.Process(target=run_reader)
        process.start()
        wait_until(lambda: route_count.value, 10, "the reader has the route")
        os.kill(process.pid, signal.SIGSTOP)
        node.kill(signal.SIGTERM)
        if not IS_CONTROL:
            node.table_path.unlink()
        assert try_restart_node(node)
        node.commit_changes([make_upsert("web-1", "web", "stopped")])
        is_stopped.value = 1
        os.kill(process.pid, signal.SIGCONT)
        time.sleep(0.3)
        process.kill()
        process.join()
        late_route_counts.append(late_route_count.value)
    report_result(
        any(late_route_counts),
        f"fresh routes from lookups that started after the stop, by attempt: {late_route_counts}",
    )
