"""A restart of about 1 s ends all routes of a healthy server in another region, if a write of it was in flight.

Promise (docs/guarantees.md): a healthy server's routes do not change because of 20% packet loss, or an agent restart in
which the new process reaches its peers within 4 s.
Trigger: the round trip takes 250 ms and loses 20% of the packets. The owner writes 2,000 rows, its agent restarts, and one
transaction then replaces an instance of the app `job`.
Expected: the peer keeps its fresh route to the unchanged instance of the app `web`.
--control omits the restart. --sigterm stops the agent with SIGTERM instead of SIGKILL.
"""

# case: fixed timed K190

import signal
import sys
import time

from delayed_network import DelayedNetwork
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts

ATTEMPT_COUNT = 4

fleet = Fleet(2)
DelayedNetwork().set_region_rtts(fleet.nodes, {("nrt", "syd"): 250})
with fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("unchanged", "web"), make_upsert("job-0", "job")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["unchanged"], 20)
    fleet.drop_packets(fleet.nodes, fleet.nodes, "numgen random mod 100 < 20")
    for index in range(ATTEMPT_COUNT):
        fleet.wait_for_equal_digests(30)
        time.sleep(1)
        owner.commit_changes(make_bulk_upserts(2000, 50))
        restart_s = 0.0
        if not IS_CONTROL:
            owner.kill(signal.SIGTERM if "--sigterm" in sys.argv else signal.SIGKILL)
            restart_s = restart_node(owner)
        owner.commit_changes([make_upsert(f"job-{index + 1}", "job"), make_upsert(f"job-{index}", "job", "stopped")])
        samples = sample_values(lambda: peer.get_route_ids("web"), 6)
        if restart_s < 3 and any(ids != ["unchanged"] for _, ids in samples):
            report_result(True, f"after a restart of {restart_s:.1f} s, the routes of web (None if stale): {samples}")
    report_result(False, "the peer kept its route")
