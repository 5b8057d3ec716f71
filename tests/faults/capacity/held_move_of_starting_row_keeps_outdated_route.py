"""After an owner's restart, a peer begins to route to an address that a later write, which it already holds, has ended. K35 again.

Promises: docs/protocol.md (the highest version wins in any order of arrival), docs/concepts.md (a fresh answer's routes
are running).
Trigger: two bulk writes travel over a slow link when their owner's agent restarts. The first makes `slot-1` running.
The row then moves to another app.
Expected: from 2 s after the move on, the peer has no fresh route of `web`.
--control omits the restart.
"""

# case: fixed timed K192

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts

DURATION_S = 40

with Fleet(3, regions=["nrt", "nrt", "syd"]) as fleet:
    owner, neighbor, peer = fleet.nodes
    # The neighbor relays the bulk write, so that the transfer outlasts the owner's process.
    fleet.cut_network([owner], [peer])
    time.sleep(7)
    owner.commit_changes([make_upsert("slot-1", "web", "starting")])
    fleet.wait_for_equal_digests(20)
    fleet.drop_packets([neighbor], [peer], "meta length gt 1000 limit rate over 200 kbytes/second")
    owner.commit_changes([make_upsert("slot-1", "web"), *make_bulk_upserts(2000, 200, "job")])
    owner.commit_changes(make_bulk_upserts(10_000, 200))
    wait_until(lambda: neighbor.get_json("/v1/status")["row_count"] > 10_000, 10, "the neighbor has the bulk write")
    if not IS_CONTROL:
        restart_node(owner)
    owner.commit_changes([make_upsert("slot-1", "admin")])
    samples = sample_values(lambda: peer.get_route_ids("web"), DURATION_S)
end_times = [time_s for time_s, _ in samples[1:]] + [DURATION_S]
has_bug = any(ids and end_s > 2 for (_, ids), end_s in zip(samples, end_times))
report_result(has_bug, f"the peer's routes of web (None if stale) by time: {samples}")
