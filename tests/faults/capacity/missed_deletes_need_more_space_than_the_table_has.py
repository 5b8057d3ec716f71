"""A server that misses a bulk delete never merges it, because the merge reserves space for every row that it would
delete.

Promises: all connected servers have the same rows within 2 minutes of a heal (P8); "the space of deleted rows serves
rows of any size, and stops need no space" (crates/zroute-table/README.md). The documents excuse only a change that does
not fit. This table uses under half of its tmpfs, and the result would be 2 rows.
Expected: after the heal n1 has n0's two rows, and routes to both.
Got: n1 keeps all deleted rows, masks the healthy n0 for good, never gets web-2, and answers 503 for web.

--control leaves out the cut, so that the same deletes arrive as a transaction. --update changes each row's weight
instead.
"""

# case: fixed K46
# case: fixed K46 -- --update

import sys
import time

from disks import mount_tmpfs
from harness import Fleet, make_upsert, report_result, wait_until

ROW_COUNT = 200_000

fleet = Fleet(3)
owner, observer, _ = fleet.nodes
for node in fleet.nodes:
    node.table_path = mount_tmpfs(fleet.directory / f"{node.name}-shm", "40m") / "table"
with fleet:
    ids = [f"batch-{index}" for index in range(ROW_COUNT)]
    owner.commit_changes([make_upsert("web-1", "web")])
    for start in range(0, ROW_COUNT, 10_000):
        owner.commit_changes([make_upsert(instance_id, "batch") for instance_id in ids[start : start + 10_000]])
    fleet.wait_for_equal_digests(30)
    table_mib = observer.table_path.stat().st_size >> 20
    if "--control" not in sys.argv:
        fleet.cut_network([observer])
    owner.commit_changes(
        [
            make_upsert(instance_id, "batch", weight=50)
            if "--update" in sys.argv
            else {"op": "delete", "id": instance_id}
            for instance_id in ids
        ]
    )
    owner.commit_changes([make_upsert("web-2", "web")])
    time.sleep(10)
    fleet.heal_network()
    try:
        seconds = wait_until(lambda: sorted(observer.get_route_ids("web") or []) == ["web-1", "web-2"], 125)
    except TimeoutError:
        status = observer.get_json("/v1/status")
        report_result(
            True,
            f"n1's table took {table_mib} of 40 MiB. 125 s after the heal n0 has {owner.get_json('/v1/status')['row_count']} rows "
            f"and n1 {status['row_count']}; GET /v1/routes/web gives {observer.send_request('GET', '/v1/routes/web')[0]}; "
            f"{status['warnings']}",
        )
    report_result(False, f"n1 routes both rows {seconds:.1f} s after the heal")
