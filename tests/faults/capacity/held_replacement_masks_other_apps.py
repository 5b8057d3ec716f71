"""A replacement in one app, behind a slow merge after its owner's restart, ends the owner's routes in other apps.

Promise (docs/guarantees.md): a quick restart of an agent changes no healthy route.
Trigger: a bulk write is on its way over a slow link when its owner's agent restarts. One transaction then replaces the
instance of `job`. With --canary, the owner has another instance of `job`, which stays.
Expected: the peer keeps its fresh route to the unchanged instance of `web`.
--control omits the restart.
"""

# case: fixed K190
# case: fixed K190 -- --canary

import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    canaries = [make_upsert("canary", "job")] if "--canary" in sys.argv else []
    owner.commit_changes([make_upsert("unchanged", "web"), make_upsert("old", "job"), *canaries])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["unchanged"], 20)
    fleet.drop_packets([owner], [peer], "meta length gt 1000 limit rate over 200 kbytes/second")
    owner.commit_changes(make_bulk_upserts(10_000, 200))
    if not IS_CONTROL:
        restart_node(owner)
    owner.commit_changes([make_upsert("new", "job"), make_upsert("old", "job", "stopped")])
    samples = sample_values(lambda: peer.get_route_ids("web"), 8)
report_result(any(ids != ["unchanged"] for _, ids in samples), f"the routes of web (None if stale) by time: {samples}")
