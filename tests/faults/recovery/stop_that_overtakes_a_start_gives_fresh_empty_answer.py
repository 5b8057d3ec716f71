"""A peer answers "fresh, no instance runs" for an app that has had a running instance at every moment.

Promise: docs/guarantees.md, "An empty answer is fresh only if the agent knows that no instance runs".
Trigger: no fault. One client starts web-2 in a large transaction, waits for the acknowledgement, and then stops web-1.
With --loss the transaction has only 20 rows, and the network loses 20% of its packets, which docs/guarantees.md
tolerates. With --swap the second transaction repeats the start beside the stop, so docs/guarantees.md requires both to
become visible together.
Expected: every answer of a peer has web-1 or web-2, or is stale.
Got: the stop overtakes the start, and the peer, which knows that it lacks earlier versions, answers fresh and empty.
--control starts web-2 in a transaction of its own, before the large one.
"""

# case: fixed K36
# case: fixed K36 -- --loss
# case: fixed K36 -- --swap

import sys
import threading
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from library_client import Table
from network_clients import query_dns
from workloads import make_bulk_upserts

HAS_LOSS = "--loss" in sys.argv
NO_ROUTE, NXDOMAIN = 1, 3

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-0", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-0"], 10)
    reader, is_finished = Table(observer.table_path), threading.Event()
    probes = {
        "shared memory": lambda: reader.list_routes("web")[0] == NO_ROUTE,
        "HTTP": lambda: observer.get_route_ids("web") == [],
        "DNS": lambda: query_dns(observer, "web")[:2] == (NXDOMAIN, False),
    }
    empty_answers = []

    def record_empty_answers():
        while not is_finished.wait(0.001):
            empty_answers.extend(
                (time.monotonic(), name) for name, is_fresh_and_empty in probes.items() if is_fresh_and_empty()
            )

    thread = threading.Thread(target=record_empty_answers, daemon=True)
    thread.start()
    if HAS_LOSS and not IS_CONTROL:
        fleet.drop_packets(fleet.nodes, fleet.nodes, "numgen random mod 100 < 20")
    deploy_count, durations_ms = 40 if HAS_LOSS else 8, []
    for index in range(1, deploy_count + 1):
        start, previous_count = make_upsert(f"web-{index}", "web"), len(empty_answers)
        if IS_CONTROL:
            owner.commit_changes([start])
        owner.commit_changes([*make_bulk_upserts(19 if HAS_LOSS else 30_000, 50), start])
        owner.commit_changes([make_upsert(f"web-{index - 1}", "web", "stopped"), *[start] * ("--swap" in sys.argv)])
        fleet.wait_for_all(lambda node: node.get_route_ids("web") == [f"web-{index}"], 30)
        fleet.wait_for_equal_digests(30)
        if len(empty_answers) > previous_count:
            durations_ms.append(round((empty_answers[-1][0] - empty_answers[previous_count][0]) * 1000))
    is_finished.set()
    thread.join()
    report_result(
        bool(empty_answers),
        f"{len(durations_ms)} of {deploy_count} deploys gave fresh empty answers, for {durations_ms} ms, "
        f"over {sorted({name for _, name in empty_answers})}",
    )
