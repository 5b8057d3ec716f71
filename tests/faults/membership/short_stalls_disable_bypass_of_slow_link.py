"""Short stalls of an observer disable the bypass of its slow links, so a healthy owner stays masked after a heal.

Promises: BRIEF-9 and PROP-2 (equal tables within 2 minutes of a heal), FRESH-5, and the fixes of K221 and K370.
Trigger: the observer's packets to the two hubs of its region get a delay of 0.9 s and 60% loss, as in the simulator's
test of K221. Its path to the owner is healthy. The owner returns from a cut with 2 MB of new rows. The observer is
paused for STALL_S in each STALL_INTERVAL_S.
Expected: the observer fetches from the owner itself, and has its fresh route within TIMEOUT_S.
Observed: each stall of over 120 ms renews `late_at`, which suspends `detect_stall` and `find_bypass` for 3 s. The
observer keeps asking the hubs, and `web` stays stale.
--control leaves out the pauses. The host then needs spare CPU, since a wait for a core has the same effect.
--delay-only uses a delay of 1.1 s without loss. --timeout-s=SECONDS replaces TIMEOUT_S.
"""

# case: fixed timed K1290

import sys
import time

from delayed_network import DelayedNetwork
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import is_dead, is_hub
from polling import measure_wait
from workloads import make_bulk_upserts, start_thread

STALL_S, STALL_INTERVAL_S = 0.25, 2.5
TIMEOUT_S = next((int(word.split("=")[1]) for word in sys.argv if word.startswith("--timeout-s=")), 20)
DELAY_MS, LOSS_PERCENT = (1100, 0) if "--delay-only" in sys.argv else (900, 60)


def repeat_pauses(node: Node) -> None:
    while node.is_running():
        node.pause()
        time.sleep(STALL_S)
        node.resume()
        time.sleep(STALL_INTERVAL_S - STALL_S)


def list_leaves(fleet: Fleet) -> list[Node]:
    return [node for node in fleet.nodes if not is_hub(node)]


network = DelayedNetwork()
with Fleet(6, ["nrt"] * 3 + ["syd"] * 3) as fleet:
    time.sleep(6)
    wait_until(lambda: len(list_leaves(fleet)) == 2, 30, "each region has two hubs")
    observer, owner = list_leaves(fleet)
    hubs = [node for node in fleet.nodes if node.region == observer.region and node is not observer]
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("job-1", "job")])
    fleet.wait_for_equal_digests(10)
    fleet.cut_network([owner])
    owner.commit_changes(make_bulk_upserts(5000, 200))
    owner.commit_changes([make_upsert("job-1", "job", "stopped")])
    wait_until(lambda: is_dead(observer, owner), 20, "the owner counts as dead")
    for hub in hubs:
        network.set_delay(observer, hub, DELAY_MS)
    if not IS_CONTROL:
        start_thread(repeat_pauses, observer)
    fleet.heal_network()
    if LOSS_PERCENT:
        fleet.drop_packets([observer], hubs, f"numgen random mod 100 < {LOSS_PERCENT}")
    elapsed_s = measure_wait(lambda: observer.get_route_ids("web") == ["web-1"], TIMEOUT_S)
    row_counts = [node.get_json("/v1/status")["row_count"] for node in fleet.nodes]
    report_result(
        elapsed_s is None,
        f"seconds from the heal to a fresh route on {observer.name}: {elapsed_s and round(elapsed_s, 1)} "
        f"(timeout {TIMEOUT_S}); row counts {row_counts}",
    )
