"""A removal on the other side of a cut makes every peer purge the rows of a live server when the cut ends.

Promises: G2, R1; crates/zroute-proto/README.md (an active removal applies only while the member is dead).
Trigger: two agents are cut off while the owner has no row. The owner's agent restarts and writes a row, and a peer's
agent restarts. The owner is removed on the side that was cut off, and the cut ends.
--large gives the owner 50,000 more rows, which prolongs the gap.
--control omits the restart of the peer.
Expected: the servers that heard the owner throughout keep its route.
"""

# case: fixed K341 -- --large

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node

with Fleet(6, regions=["nrt"]) as fleet:
    first_peer, second_peer, observer, owner, remover, other = fleet.nodes
    time.sleep(2)
    fleet.cut_network([remover, other])
    restart_node(owner)
    owner.commit_changes([make_upsert("web-1", "web")])
    if "--large" in sys.argv:
        owner.commit_changes([make_upsert(f"bulk-{index}", f"bulk-{index % 500}") for index in range(50_000)])
        time.sleep(3)
    wait_until(lambda: all(node.get_route_ids("web") for node in fleet.nodes[:4]), 20, "the write arrives")
    if not IS_CONTROL:
        restart_node(first_peer)
    time.sleep(2)
    wait_until(lambda: remover.run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(1)
    fleet.heal_network()
    deadline, wrong_answers = time.monotonic() + 15, []
    while (now := time.monotonic()) < deadline:
        if (answer := observer.get_route_ids("web")) != ["web-1"]:
            wrong_answers.append((now, answer))
        time.sleep(0.002)
duration_s = wrong_answers[-1][0] - wrong_answers[0][0] if wrong_answers else 0
empty_count = sum(answer == [] for _, answer in wrong_answers)
report_result(
    bool(wrong_answers), f"{len(wrong_answers)} lookups in {duration_s:.2f} s lack the route, {empty_count} are fresh"
)
