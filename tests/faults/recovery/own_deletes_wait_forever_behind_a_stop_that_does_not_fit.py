"""On a full tmpfs, an owner's deletes wait for an earlier stop, which waits for the space that they would free.

Promises: "the space of deleted rows serves rows of any size" (crates/zroute-table/README.md); stops and deletes of
existing rows pass every limit but that of writes waiting for the disk (docs/quarantine.md); a write is acknowledged
once it fits (docs/storage.md).
Expected: deleting all other rows, about 18,000, is acknowledged, and then so are the 1,000 stops.
Got: neither is ever acknowledged, and the server's lookups of its own rows stay stale.

--control sends the same deletes before the stops.
"""

# case: fixed K48

import sys

from disks import fill_file_system, mount_tmpfs
from harness import Fleet, make_upsert, report_result


def make_row(index: int, state: str) -> dict:
    return make_upsert(f"vm-{index:06}", f"app-{index % 100}", state, metadata={"name": f"{index:06}" * 20})


def submit_changes(changes: list, timeout_s: float) -> int | None:
    try:
        return owner.send_request("POST", "/v1/transactions", {"changes": changes}, timeout_s)[0]
    except TimeoutError:
        return None


fleet = Fleet(2)
owner = fleet.nodes[0]
owner.table_path = mount_tmpfs(fleet.directory / "shm", "512m") / "table"
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    for start in range(0, 200_000, 1000):
        fleet.nodes[1].commit_changes(
            [
                make_upsert(f"other-{index}", "other", "stopped", metadata={"name": f"{index:06}" * 166})
                for index in range(start, start + 1000)
            ]
        )
    row_count = 5000
    owner.commit_changes([make_row(index, "running" if index < 1000 else "stopped") for index in range(row_count)])
    fleet.wait_for_equal_digests(30)
    fill_file_system(owner.table_path.parent)
    # Rows within the owner's fair share take the rest of the file.
    for start in range(row_count, 100_000, 50):
        if submit_changes([make_row(index, "starting") for index in range(start, start + 50)], 10) != 200:
            break
    stops = [make_row(index, "stopped") for index in range(1000)]
    deletes = [{"op": "delete", "id": f"vm-{index:06}"} for index in range(1000, start)]
    stop_status = None if "--control" in sys.argv else submit_changes(stops, 3)
    delete_status = submit_changes(deletes, 45)
    stop_status = submit_changes(stops, 10)
    report_result(
        (delete_status, stop_status) != (200, 200),
        f"the deletes got {delete_status or 'no reply in 45 s'}, the stops {stop_status or 'no reply'}; "
        f"GET /v1/routes/web gives {owner.send_request('GET', '/v1/routes/web')[0]}",
    )
