"""A second agent with a live server's name passes the name check when its seed reboots, and unroutes the original.

Promises: docs/guarantees.md (a healthy server's routes do not change), and that an agent whose name is alive does not
join.
Trigger: a host with a copied `node` setting waits in its name check. Its seed, a third server, reboots meanwhile.
--restart only restarts the seed's agent.
Expected: the original's instance stays routed on an uninvolved server until the namesake exits.
--control leaves the seed running.
"""

# case: fixed K11
# case: fixed K11 -- --restart

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import sample_values

with Fleet(4) as fleet:
    seed, original, observer, _ = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "all servers route web-1")
    time.sleep(4)
    namesake = fleet.add_node("namesake", original.region)
    namesake.simulate_reboot()
    namesake.name = original.name
    namesake.start([seed])
    time.sleep(2)
    if not IS_CONTROL:
        seed.kill()
        if "--restart" not in sys.argv:
            seed.simulate_reboot()
        time.sleep(1)
        seed.start()
    samples = sample_values(lambda: observer.get_route_ids("web"), 14, 0.002)
report_result(len(samples) > 1, f"the observer's routes (None if stale) by time: {samples}")
