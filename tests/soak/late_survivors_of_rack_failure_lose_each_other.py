"""Servers that have just been late lose each other's routes when the lowest ranks of their region fail.

Promises: BRIEF-14 and MEM-2 (pauses and CPU starvation change no healthy server's route), PROP-1 (3.5 s if relays fail).
Trigger: the surviving servers of a region of 12 are paused for 0.6 s in each of four seconds, as on a busy host. Then
they run freely, the VICTIM_COUNT lowest ranks are killed, and each survivor stops an instance of another app.
Expected: the stops arrive within 3.5 s, and each survivor's unchanged instance stays a fresh route on the others.
Observed: the tolerance of 1.5 s is added to the silence of the uplinks and to the wait for each dial, and it ends the
widening of the search. The survivors find each other after the deadlines for stops and liveness, which have not moved.
--control leaves out the pauses. --victims=COUNT replaces VICTIM_COUNT.
"""

# case: open soak K1292

import collections
import sys
import time

from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import is_hub
from workloads import start_thread, write_canaries

# The indexes of n0 to n23 in ascending order of the XXH3 of the name.
RANKED_INDEXES = [22, 6, 19, 5, 8, 20, 10, 14, 18, 11, 16, 15, 7, 2, 21, 12, 17, 23, 1, 0, 9, 4, 13, 3]
VICTIM_COUNT = next((int(word.split("=")[1]) for word in sys.argv if word.startswith("--victims=")), 6)
PAUSE_S, RUN_S = 0.5, 0.5


def repeat_pauses(nodes: list[Node]) -> None:
    while all(node.is_running() for node in nodes):
        for node in nodes:
            node.pause()
        time.sleep(PAUSE_S)
        for node in nodes:
            node.resume()
        time.sleep(RUN_S)


with Fleet(len(RANKED_INDEXES), ["nrt"]) as fleet:
    ranked = [fleet.nodes[index] for index in RANKED_INDEXES]
    victims, survivors = ranked[:VICTIM_COUNT], ranked[VICTIM_COUNT:]
    write_canaries(fleet)
    for node in survivors:
        node.commit_changes([make_upsert("job", "job")])
    time.sleep(8)
    wait_until(lambda: list(filter(is_hub, ranked)) == ranked[:2], 30, "the two lowest ranks are the hubs")
    if not IS_CONTROL:
        start_thread(repeat_pauses, survivors)
    time.sleep(6)
    for node in victims:
        node.kill()
    for node in survivors:
        node.commit_changes([make_upsert("job", "job", "stopped")])
    start, delay_s, failure_times_s = time.monotonic(), 0.0, collections.defaultdict(list)
    while (elapsed_s := round(time.monotonic() - start, 1)) < 20:
        for observer in survivors:
            if observer.get_route_ids("job"):
                delay_s = elapsed_s
            for owner in survivors[-4:]:
                if not (route_ids := observer.get_route_ids(f"canary-{owner.name}")):
                    failure_times_s["stale" if route_ids is None else "fresh and empty"].append(elapsed_s)
        time.sleep(0.1)
failures = {kind: (times_s[0], times_s[-1], len(times_s)) for kind, times_s in failure_times_s.items()}
report_result(
    bool(failures),
    f"a stopped instance was a fresh route for {delay_s} s; failed lookups (first s, last s, count): {failures}",
)
