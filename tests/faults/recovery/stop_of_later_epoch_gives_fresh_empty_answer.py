"""After an owner's restart behind a bulk write, a peer applies a deploy's stop without its start, and answers fresh and
empty.

Promises: docs/guarantees.md (an empty answer is fresh only if no instance runs), docs/guarantees.md (changes to one app
become visible together).
Trigger: a bulk write is on its way over a slow link when its owner's agent restarts. One transaction then starts web-2
and stops web-1.
Expected: the peer answers with web-1 or web-2, or as stale.
--control omits the restart.
"""

# case: fixed K35

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "both servers route web-1")
    fleet.drop_packets([owner], [peer], "meta length gt 1000 limit rate over 200 kbytes/second")
    owner.commit_changes(make_bulk_upserts(10_000, 200))
    if not IS_CONTROL:
        restart_node(owner)
    owner.commit_changes([make_upsert("web-2", "web"), make_upsert("web-1", "web", "stopped")])
    samples = sample_values(lambda: peer.get_route_ids("web"), 15)
report_result(any(routes == [] for _, routes in samples), f"the peer's routes (None if stale) by time: {samples}")
