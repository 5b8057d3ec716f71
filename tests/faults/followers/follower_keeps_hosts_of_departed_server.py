"""For 10 s after `zroute leave`, a follower still resolves domains by the rows that the leave has deleted.

Promise: docs/runbook.md (Retiring a server): a leave deletes all rows. docs/followers.md: allow a follower 5 s more.
Trigger: no fault. A server with a row that lists a domain leaves. Another app then takes that domain.
Expected: as with 0.4.0, a follower resolves the domain right after its upstream.
Got: 503 for 10 s, since the follower's answer is a stale conflict.
Cause: since the fix of K1014 the removal overtakes the deletes, so the upstream no longer sends those to its followers.
A follower keeps an unlisted owner's hosts for 10 s (K1048), which only `member remove` had caused before.
--control deletes the rows 1 s before the leave.
"""

# case: fixed K1212

import time

from followers import Follower
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within
from workloads import make_bulk_upserts

HOST, MAX_DELAY_S, ATTEMPT_COUNT = "shop.example.com", 6, 3


def resolves_host(node) -> bool:
    return node.send_request("GET", f"/v1/hosts/{HOST}")[0] == 200


def wait_for_host(node) -> None:
    wait_until(lambda: resolves_host(node), 10, f"{node.name} resolves {HOST}")


for attempt_index in range(ATTEMPT_COUNT):
    with Fleet(4, ["nrt", "syd"]) as fleet:
        upstream, worker, _, leaver = fleet.nodes
        rows = [*make_bulk_upserts(5000), make_upsert("old-1", "old", hosts=[HOST])]
        leaver.commit_changes(rows)
        fleet.wait_for_equal_digests(30)
        follower = Follower(fleet, 0, [upstream])
        wait_for_host(follower)
        if IS_CONTROL:
            leaver.commit_changes([{"op": "delete", "id": row["id"]} for row in rows])
        time.sleep(1)
        run_checked(leaver, "leave")
        worker.commit_changes([make_upsert("new-1", "new", hosts=[HOST])])
        wait_until(lambda follower=follower: follower.get_route_ids("new"), 10, "the follower has the new row")
        wait_for_host(upstream)
        is_resolved = is_true_within(lambda follower=follower: resolves_host(follower), MAX_DELAY_S)
        follower.kill()
        if not is_resolved:
            report_result(True, f"attempt {attempt_index}: the follower lags its upstream by over {MAX_DELAY_S} s")
report_result(False, f"the follower has resolved {HOST} within {MAX_DELAY_S} s in {ATTEMPT_COUNT} attempts")
