"""An owner that is killed while it applies a bulk write, and restarts without its log, publishes a part of that write
for good.

Promise: a write "is applied whole or not at all" (docs/api.md); a large one "is validated whole" and only becomes
visible in slices (docs/guarantees.md).
Expected: after the restart every node has all 100,000 rows of the unanswered transaction, or none.
Got: the table's slices count as committed, so all nodes converge on some thousands of them. The owner is cut off during
the write, so that no peer has the rest.

--control keeps the data directory.
"""

# case: fixed K33

import sys
import threading
import time

from disks import replace_directory
from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result
from library_client import Table

ROW_COUNT = 100_000


def submit_bulk_write() -> None:
    try:
        owner.commit_changes([make_upsert(f"batch-{index}", f"app-{index // 1000}") for index in range(ROW_COUNT)])
    except REQUEST_ERRORS:
        pass


with Fleet(3) as fleet:
    owner = fleet.nodes[0]
    reader, deadline = Table(owner.table_path), time.monotonic() + 30
    fleet.cut_network([owner])
    threading.Thread(target=submit_bulk_write, daemon=True).start()
    while not reader.look_up_routes("app-5", 1)[1]:
        assert time.monotonic() < deadline, "the write has not become visible within 30 s"
    owner.kill()
    if "--control" not in sys.argv:
        replace_directory(owner.data_directory, None)
    fleet.heal_network()
    owner.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 40, "all nodes are ready")
    fleet.wait_for_equal_digests(40)
    row_counts = {node.name: node.get_json("/v1/status")["row_count"] for node in fleet.nodes}
    report_result(
        not set(row_counts.values()) <= {0, ROW_COUNT}, f"rows of one transaction of {ROW_COUNT}, by node: {row_counts}"
    )
