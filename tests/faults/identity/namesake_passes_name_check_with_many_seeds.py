"""A second agent with a live server's name joins while its eight seeds start, and unroutes the original.

Promises: G1; crates/zroute-proto/README.md (Start: "the map of a ready neighbor, or else six maps in about 2 s").
Trigger: eight of ten servers reboot, and reach the other two 0.8 s after their start. A host with a copied `node` setting
starts 0.2 s after them, with all eight as its seeds. It is a race, so the script makes up to three attempts.
--three-seeds gives that host only three seeds.
Expected: it does not join, and the original's instance stays routed on the tenth server.
--control gives the new host its own name.
"""

# case: fixed K471

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import move_to_new_host
from polling import sample_values

for attempt_number in range(1, 4):
    with Fleet(10) as fleet:
        original, observer, *seeds = fleet.nodes
        original.commit_changes([make_upsert("web-1", "web")])
        time.sleep(4)
        namesake = fleet.add_node("namesake", original.region)
        move_to_new_host(namesake, namesake.name if IS_CONTROL else original.name)
        for seed in seeds:
            seed.simulate_reboot()
        time.sleep(1)
        fleet.cut_network(seeds, [original, observer])
        for seed in seeds:
            seed.start(seeds)
        time.sleep(0.2)
        namesake.start(seeds[:3] if "--three-seeds" in sys.argv else seeds)
        time.sleep(0.6)
        fleet.heal_network()
        samples = sample_values(lambda node=observer: node.get_route_ids("web"), 5, 0.005)
    if len(samples) > 1:
        report_result(True, f"attempt {attempt_number}: the observer's routes (None if stale): {samples}")
report_result(False, "the observer's routes did not change in three attempts")
