"""On a full table file system, a write of stops gets neither an acknowledgement nor an error, and blocks later writes.

Promise: docs/guarantees.md, "A full or failing disk fails only that server's writes, and the error names the cause";
docs/quarantine.md.
Trigger: another file fills the tmpfs, and new rows fill the table until one is refused. One write then stops 2,000
rows.
Expected: a reply within 20 s, both to that write and to a later stop of one row.
Got: no reply to either, and the server's lookups of an unchanged local app are stale.
--control frees the space before the stops.
"""

# case: fixed K48

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result


def write_rows(indexes: range, state: str, timeout_s: float = 20) -> int | None:
    changes = [make_upsert(f"job-{index}", "job", state, metadata={"name": f"{index:06}" * 100}) for index in indexes]
    try:
        return owner.send_request("POST", "/v1/transactions", {"changes": changes}, timeout_s)[0]
    except TimeoutError:
        return None


fleet = Fleet(2)
owner = fleet.nodes[0]
mount_point = mount_tmpfs(fleet.directory / "shm", "64m")
owner.table_path = mount_point / "table"
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    assert write_rows(range(2001), "running") == 200
    fill_file_system(mount_point)
    for start in range(2001, 10_000, 50):
        if write_rows(range(start, start + 50), "running") != 200:
            break
    if IS_CONTROL:
        (mount_point / "filler").unlink()
    statuses = [write_rows(range(2000), "stopped"), write_rows(range(2000, 2001), "stopped")]
    report_result(
        None in statuses,
        f"the statuses of the two writes are {statuses}; the fresh routes of web are {owner.get_route_ids('web')}",
    )
