"""A rebooted server never loads an owner whose rows all servers had accepted.

Promise (P1, P8, docs/concepts.md, docs/guarantees.md): an acknowledged write reaches every connected server, and a
restart costs only time.
Trigger: `max-table-rows` is 10,000 on 5 servers, so a fair share is 2,000 rows. n0 writes 9,900 rows. Then each other
owner writes 1,900, within its share. All writes are sequential, get 200 and reach every server. Then n4 reboots.
Expected: n4 has the same table as the others again.
Got: n4 defers n0 for ever ("over the budget for table rows"): it answers 503 for n0's apps and for every unknown app.
--control lets the other owners write 500 rows each, so that the table stays below 1.25 times `max-table-rows`.
"""

# case: fixed K42

import os
import sys

from harness import Fleet, make_upsert, report_result, wait_until
from inspection import list_peer_rejections

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 45))
small_row_count = 500 if "--control" in sys.argv else 1900
with Fleet(5, extra_arguments=["--max-table-rows", "10000"]) as fleet:
    for node, row_count in zip(fleet.nodes, [9900] + 4 * [small_row_count]):
        node.commit_changes([make_upsert(f"vm-{index}", f"app-{node.name}") for index in range(row_count)])
        fleet.wait_for_equal_digests(30)
    rebooted = fleet.nodes[4]
    wait_until(lambda: rebooted.get_route_ids("app-n0"), 10)
    rebooted.simulate_reboot()
    rebooted.start()
    wait_until(rebooted.is_ready, 30)
    try:
        wait_until(lambda: rebooted.get_route_ids("app-n0") and rebooted.get_route_ids("absent") == [], TIMEOUT_S)
        fleet.wait_for_equal_digests(10)
    except TimeoutError:
        row_counts = [node.get_json("/v1/status")["row_count"] for node in fleet.nodes]
        report_result(
            True,
            f"{TIMEOUT_S} s after the reboot: row counts {row_counts}; on n4, app-n0 gets "
            f"{rebooted.send_request('GET', '/v1/routes/app-n0?stale=true')}; {list_peer_rejections(rebooted)}",
        )
    report_result(False, "the rebooted server has all rows")
