"""Writes that correct owners acknowledge exceed the receivers' budget together, and the tables never converge.

Promise (P1, P8, docs/guarantees.md): an acknowledged write reaches every connected server, and all tables are equal
within 2 minutes after a cut ends. docs/quarantine.md gives receivers' budgets only as a defense against faulty owners.
Trigger: `max-table-rows` is 10,000. During a cut of about a second, n0 and n1 each write 7,000 rows and get 200. With
--concurrent there is no cut, and the two writes are sent at the same time.
Expected: every acknowledged row reaches every server.
Got: each server defers one of the two owners for ever, no longer routes that owner's earlier instances, and answers 503
for every app without a live route.
--control sends the writes one after the other, so that the second gets 507.
"""

# case: fixed K42
# case: fixed K42 -- --concurrent

import concurrent.futures
import json
import os
import sys

from harness import Fleet, make_upsert, report_result
from workloads import write_canaries

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 45))
BODY = json.dumps({"changes": [make_upsert(f"vm-{index}", "web") for index in range(7000)]}).encode()


def write_rows(node):
    return node.send_request("POST", "/v1/transactions", BODY)[0]


with Fleet(4, extra_arguments=["--max-table-rows", "10000"]) as fleet:
    write_canaries(fleet)
    if "--control" in sys.argv:
        statuses = [(write_rows(node), fleet.wait_for_equal_digests(30))[0] for node in fleet.nodes[:2]]
    else:
        if "--concurrent" not in sys.argv:
            fleet.cut_network([fleet.nodes[1]])
        with concurrent.futures.ThreadPoolExecutor() as pool:
            statuses = list(pool.map(write_rows, fleet.nodes[:2]))
        fleet.heal_network()
    try:
        fleet.wait_for_equal_digests(TIMEOUT_S)
    except TimeoutError:
        states = {
            node.name: (
                node.get_json("/v1/status")["row_count"],
                *map(node.get_route_ids, ("canary-n0", "canary-n1", "absent")),
            )
            for node in fleet.nodes
        }
        report_result(
            True,
            f"writes got {statuses}; after {TIMEOUT_S} s, (rows, routes of n0, of n1, of an unknown app; None is 503): {states}",
        )
    report_result(False, f"writes got {statuses}, and all tables are equal")
