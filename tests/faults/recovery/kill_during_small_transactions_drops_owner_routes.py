"""An agent that is killed while it applies a peer's transactions deletes all routes of that peer at its restart.

Promise (docs/concepts.md, docs/guarantees.md, docs/route-table.md): a restarted agent continues from its previous table
and remembers every row; it may be killed at any instruction; a restart within 4 s changes no healthy server's routes; a
stale answer carries the last known routes.

Trigger: n1 has one instance of "db", which never changes. n1 commits 30 transactions of 900 rows of another app, and n0
gets SIGKILL while it applies them. n0 restarts at once. With --cut, it cannot reach n1 after the restart.
Expected: n0's table gives the "db" instance throughout, fresh or as last known.
Got: ZROUTE_STALE_NO_ROUTE until n0 has fetched all rows of n1 again; with --cut, for as long as the cut lasts.
--control kills n0 after it has applied the transactions.
"""

# case: fixed K28

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import OK, Table

TRANSACTION_COUNT, ROW_COUNT = 30, 900
with (
    Fleet(2, extra_arguments=["--max-changes-per-second", "20000"]) as fleet,
    ThreadPoolExecutor(TRANSACTION_COUNT) as pool,
):
    observer, owner = fleet.nodes
    owner.commit_changes([make_upsert("db-1", "db")])
    table = Table(observer.table_path)
    wait_until(lambda: table.pick_route("db")[0] == OK, 10, "the route is visible")
    deadline, round_number = time.monotonic() + 50, 0
    while time.monotonic() < deadline:
        round_number += 1
        bodies = [
            json.dumps(
                {
                    "changes": [
                        make_upsert(f"web-{group}-{index}", "web", weight=round_number) for index in range(ROW_COUNT)
                    ]
                }
            )
            for group in range(TRANSACTION_COUNT)
        ]
        writes = [pool.submit(owner.send_request, "POST", "/v1/transactions", body) for body in bodies]
        for counter in range(1_000_000):
            route = table.pick_route("web", counter)[1]
            if route and route.weight == round_number:
                break
        if "--control" in sys.argv:
            assert all(write.result()[0] == 200 for write in writes)
            fleet.wait_for_equal_digests(20)
            time.sleep(0.2)
        observer.kill()
        assert all(write.result()[0] == 200 for write in writes)
        assert table.pick_route("db")[1]
        if "--cut" in sys.argv:
            fleet.cut_network([observer])
        observer.start()
        start, empty_answers = time.monotonic(), []
        while (elapsed_s := time.monotonic() - start) < (15 if empty_answers else 1):
            status, route = table.pick_route("db")
            if not route:
                empty_answers.append((elapsed_s, status))
            time.sleep(0.001)
        if empty_answers:
            report_result(
                True,
                f"kill {round_number}: no route to db-1 from {empty_answers[0][0]:.2f} s to "
                f"{empty_answers[-1][0]:.2f} s after the restart (watched for 15 s), "
                f"statuses {sorted({status for _, status in empty_answers})}",
            )
        fleet.heal_network()
        wait_until(observer.is_ready, 30, "the restarted agent is ready")
        fleet.wait_for_equal_digests(30)
    report_result(False, f"db-1 stayed routed through {round_number} kills")
