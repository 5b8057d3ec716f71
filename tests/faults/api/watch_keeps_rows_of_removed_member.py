"""A watch gets no `delete` for the rows of a removed member if another large member was removed just before.

Promise (docs/api.md#operations): after `DELETE /v1/members/{node}`, "watches get a delete for each of its rows".
Trigger: two servers with 40,000 rows each die, and the operator removes one after the other.
Expected: a watch of one app gets a delete for each row of that app, or a reset.
Got: the pass that hides the second member's rows waits for the pass budget. By then the feed has forgotten the member,
and drops the changes. The client keeps those rows, with their hosts, as long as it watches or resumes.
--control waits 1 s between the removals.
"""

# case: fixed K1065

import collections
import contextlib
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead
from network_clients import iterate_watch
from polling import is_true_within
from workloads import start_thread

ROW_COUNT = 40_000
row_ids: dict[str, set[str]] = collections.defaultdict(set)


def apply_lines() -> None:
    with contextlib.suppress(*REQUEST_ERRORS):
        for line in iterate_watch(observer, "app=web"):
            if line["type"] == "upsert":
                row_ids[line["node"]].add(line["id"])
            elif line["type"] == "delete":
                row_ids[line["node"]].discard(line["id"])
            elif line["type"] == "reset":
                row_ids.clear()


def count_rows() -> dict[str, int]:
    return {node: len(ids) for node, ids in list(row_ids.items()) if ids}


with Fleet(4) as fleet:
    observer, _, *owners = fleet.nodes
    for owner in owners:
        # Only every hundredth row is of the watched app.
        owner.commit_changes([make_upsert(f"i{it}", "job" if it % 100 else "web") for it in range(ROW_COUNT)])
    fleet.wait_for_equal_digests(30)
    thread = start_thread(apply_lines)
    wait_until(lambda: sum(count_rows().values()) == 2 * ROW_COUNT // 100, 20, "the watch has its snapshot")
    for owner in owners:
        owner.kill()
    wait_until(lambda: all(is_dead(observer, owner) for owner in owners), 20, "both owners are dead")
    time.sleep(3)
    for owner in owners:
        assert observer.send_request("DELETE", f"/v1/members/{owner.name}")[0] == 204
        time.sleep(1 if IS_CONTROL else 0)
    wait_until(lambda: observer.get_rows("app=web") == {}, 20, "the listing is empty")
    assert len(observer.get_json("/v1/members")["members"]) == 2
    is_empty = is_true_within(lambda: not count_rows(), 10)
    assert thread.is_alive(), "the watch has ended"
    report_result(not is_empty, f"10 s after the listing became empty, the watch client has these rows: {count_rows()}")
