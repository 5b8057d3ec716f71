"""A rebooted server that waits for a quorum makes a peer that has seen its death answer stale for 25 s.

Promises: docs/runbook.md (Network cut: each side keeps working); crates/zroute-proto/README.md (the table is complete
if the node "saw the owner dead before that record"); the fix of start_without_quorum_makes_peers_stale.py.
Trigger: three of seven servers are cut off. One of them reboots, and starts after both others count it as dead.
That is a race, so it is repeated in up to 12 fleets, or 3 with --short.
Expected: both peers give fresh answers 2 s after each start.
--control leaves the rebooted server's agent down.
"""

# case: fixed K482 -- --short

import sys
import time

from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import is_dead

FLEET_COUNT = 3 if "--short" in sys.argv else 12


def is_fresh(node: Node) -> bool:
    return node.get_route_ids("unknown") == []


def measure_stale_time(fleet: Fleet) -> float:
    """Return the seconds from the start until both peers are fresh, or 0 if they are after 2 s."""
    rebooted, *observers = minority = fleet.nodes[:3]
    rebooted.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(3)
    fleet.cut_network(minority)
    rebooted.simulate_reboot()
    wait_until(lambda: all(is_dead(node, rebooted) and is_fresh(node) for node in observers), 30, "the death")
    time.sleep(1)
    if not IS_CONTROL:
        rebooted.start()
    time.sleep(2)
    if all(map(is_fresh, observers)):
        return 0
    return 2 + wait_until(lambda: all(map(is_fresh, observers)), 40, "the peers are fresh")


for attempt in range(1, FLEET_COUNT + 1):
    with Fleet(7) as fleet:
        if stale_s := measure_stale_time(fleet):
            report_result(True, f"in fleet {attempt}, a peer is stale for {stale_s:.1f} s after the start")
report_result(False, f"both peers were fresh 2 s after the start in each of {FLEET_COUNT} fleets")
