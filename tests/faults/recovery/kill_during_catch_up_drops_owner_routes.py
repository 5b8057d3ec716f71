"""An agent that is killed while it applies over 1,000 changes of a peer deletes all routes of that peer at its restart.

Promise (docs/concepts.md, docs/guarantees.md, docs/route-table.md): a restarted agent continues from its previous table
and remembers every row; it may be killed at any instruction; a restart within 4 s changes no healthy server's routes; a
stale answer carries the last known routes.

Trigger: n1 has one instance of "db", which never changes. While n0 is down, n1 writes 100,000 rows of another app. n0
starts, gets SIGKILL while it stores those rows, and starts again at once. With --cut, it then cannot reach n1.
Expected: n0's table gives the "db" instance throughout, fresh or as last known.
Got: ZROUTE_STALE_NO_ROUTE until n0 has fetched all rows of n1 again; with --cut, for as long as the cut lasts.
--control kills n0 after it has caught up.
"""

# case: fixed K28

import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import OK, Table

with Fleet(2) as fleet:
    observer, owner = fleet.nodes
    owner.commit_changes([make_upsert("db-1", "db")])
    table = Table(observer.table_path)
    wait_until(lambda: table.pick_route("db")[0] == OK, 10, "the route is visible")
    for round_number in range(1, 3):
        changes = [make_upsert(f"web-{round_number}-{index}", "web") for index in range(100_000)]
        observer.kill()
        owner.commit_changes(changes)
        observer.start()
        if "--control" in sys.argv:
            wait_until(observer.is_ready, 30, "the restarted agent is ready")
            fleet.wait_for_equal_digests(30)
            time.sleep(0.2)
        else:
            # The agent runs in steps of about 2 ms, until its file holds a part of the new rows.
            deadline = time.monotonic() + 30
            while time.monotonic() < deadline:
                observer.resume()
                time.sleep(0.002)
                observer.pause()
                if observer.table_path.read_bytes().count(f"web-{round_number}-".encode()) > 5000:
                    break
        observer.kill()
        assert table.pick_route("db")[1]
        if "--cut" in sys.argv:
            fleet.cut_network([observer])
        observer.start()
        start, empty_answers = time.monotonic(), []
        while (elapsed_s := time.monotonic() - start) < (15 if empty_answers else 4):
            status, route = table.pick_route("db")
            if not route:
                empty_answers.append((elapsed_s, status))
            time.sleep(0.001)
        if empty_answers:
            report_result(
                True,
                f"no route to db-1 from {empty_answers[0][0]:.2f} s to {empty_answers[-1][0]:.2f} s after "
                f"the restart (watched for 15 s), statuses {sorted({status for _, status in empty_answers})}",
            )
        fleet.heal_network()
        wait_until(observer.is_ready, 30, "the restarted agent is ready")
        fleet.wait_for_equal_digests(30)
    report_result(False, "db-1 stayed routed through every restart")
