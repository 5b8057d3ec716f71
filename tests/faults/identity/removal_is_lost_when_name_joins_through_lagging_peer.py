"""A removed name that joins through a peer which has missed the removal erases the marker, and undoes a stop everywhere.

Promises: P6; docs/runbook.md (a removal purges everywhere, and a server returns with the rows of its own disk).
Trigger: one agent is cut off. The owner stops an instance, loses its disk and is removed. The cut ends, and at that moment
the name starts with an empty disk and that agent as its `join` address. No other agent restarts.
--partial keeps that agent cut off from the other peers, and lets only the owner reach it.
--control ends the cut 8 s before the owner starts.
Expected: no server routes to the stopped instance.
"""

# case: fixed K213 -- --partial

import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within

with Fleet(5) as fleet:
    *peers, lagging, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    fleet.cut_network([lagging])
    run_checked(owner, "stop", "web-1")
    wait_until(lambda: all(peer.get_route_ids("web") == [] for peer in peers), 20, "the peers show the stop")
    replace_disk(owner, None)
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(3)
    if IS_CONTROL:
        fleet.heal_network()
        time.sleep(8)
    owner.start([lagging])
    if "--partial" in sys.argv:
        lagging.pause()
        fleet.heal_network()
        fleet.cut_network([lagging], peers)
        lagging.resume()
    else:
        fleet.heal_network()
    wait_until(owner.is_ready, 30, "the owner is ready")
    is_true_within(lambda: all(peer.get_route_ids("web") for peer in peers), 8)
    routes = {peer.name: peer.get_route_ids("web") for peer in peers}
report_result(any(routes.values()), f"fresh routes on the servers that saw the stop and the removal: {routes}")
