"""After `zroute leave` of a large server, a follower's empty answers and domains of that server's apps stay stale.

Promise: FRESH-5 (staleness ends by itself), docs/followers.md: allow a follower 5 s more.
Trigger: no fault. A server with 30,001 rows leaves, and another app takes one of its domains. The fleet is then quiet.
Expected: as with 0.4.0, the follower gives a fresh empty answer for the leaver's app, and resolves the domain.
Got: 503 for both, also after the 10 s of K1048, until any server writes a row. All agents answer fresh.
Cause: since the fix of K1014 the removal can arrive between two slices of the deletes. The follower then has a gap for
that owner. `mark_absent` (zroute/src/follow/replica/mod.rs) leaves it open, and `handle_pong` does not release it.
--control deletes the rows 1 s before the leave.
"""

# case: fixed K1213

import time

from followers import Follower
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within
from workloads import make_bulk_upserts

HOST, TIMEOUT_S, ATTEMPT_COUNT = "shop.example.com", 15, 8


def get_statuses(node) -> list[int]:
    return [node.send_request("GET", path)[0] for path in ("/v1/routes/old", f"/v1/hosts/{HOST}")]


def run_attempt(fleet: Fleet) -> None:
    upstream, worker, _, leaver = fleet.nodes
    rows = [*make_bulk_upserts(30_000), make_upsert("old-1", "old", hosts=[HOST])]
    leaver.commit_changes(rows)
    fleet.wait_for_equal_digests(30)
    follower = Follower(fleet, 0, [upstream])
    if IS_CONTROL:
        leaver.commit_changes([{"op": "delete", "id": row["id"]} for row in rows])
    time.sleep(1)
    run_checked(leaver, "leave")
    worker.commit_changes([make_upsert("new-1", "new", hosts=[HOST])])
    wait_until(lambda: follower.get_route_ids("new") and get_statuses(upstream) == [200, 200], 10, "the new row")
    is_fresh = is_true_within(lambda: follower.get_route_ids("old") == [], TIMEOUT_S)
    if not is_fresh:
        statuses = get_statuses(follower)
        worker.commit_changes([make_upsert("other-1", "other")])
        time.sleep(2)
        later_statuses = get_statuses(follower)
        follower.kill()
        follower.launch([upstream])
        time.sleep(3)
        report_result(
            True,
            f"the app and the domain get {statuses} after {TIMEOUT_S} s, {later_statuses} after another write, "
            f"and {get_statuses(follower)} after the follower's restart",
        )
    follower.kill()


for _ in range(ATTEMPT_COUNT):
    with Fleet(4, ["nrt", "syd"]) as current_fleet:
        run_attempt(current_fleet)
report_result(False, f"the follower's answer has become fresh in {ATTEMPT_COUNT} attempts")
