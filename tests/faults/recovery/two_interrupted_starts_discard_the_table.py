"""Two starts in a row that are killed while they restore a valid table make the third start discard it.

Promises: "A restarted agent validates the file and continues in it, after a kill at any instruction"
(crates/zroute-table/README.md); it "remembers every row and every stop" (docs/guarantees.md); only a table that is
"invalid, or of another node, boot or format" is rebuilt (docs/storage.md).
Expected: n1, which is cut off, keeps its last known route to web-1.
Got: it logs that the table "is of another node or boot", and publishes one without any other server's rows.

--control interrupts only one start. --term sends SIGTERM instead of SIGKILL.
"""

# case: fixed K32

import os
import signal
import sys
import time

from harness import Fleet, make_upsert, report_result
from library_client import STATUS_NAMES, Table
from lifecycle import wait_for_writes

SAVED_STATE_OFFSET = 18 * 8

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    owner.commit_changes([make_upsert(f"other-{index}", f"app-{index % 1000}") for index in range(200_000)])
    fleet.wait_for_equal_digests(40)
    reader = Table(observer.table_path)
    observer.kill()
    fleet.cut_network([observer])
    with open(observer.table_path, "rb") as table:
        for _ in range(1 if "--control" in sys.argv else 2):
            # The header word of the saved state changes when the restore begins. It only times the signal.
            previous_word, deadline = os.pread(table.fileno(), 8, SAVED_STATE_OFFSET), time.monotonic() + 5
            observer.start()
            while os.pread(table.fileno(), 8, SAVED_STATE_OFFSET) == previous_word and time.monotonic() < deadline:
                pass
            observer.kill(signal.SIGTERM if "--term" in sys.argv else signal.SIGKILL)
    assert reader.look_up_routes("web")[1], "the route is missing before the last start"
    observer.start()
    wait_for_writes(observer)
    time.sleep(0.5)
    status, routes = reader.look_up_routes("web")
    row_count = observer.get_json("/v1/status")["row_count"]
    report_result(
        not routes,
        f"n1 has {row_count} of 200001 rows, and the lookup of web gives {STATUS_NAMES[status]} {list(routes)}",
    )
