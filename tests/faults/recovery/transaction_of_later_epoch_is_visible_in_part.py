"""After an owner's restart, a peer with free space gives fresh answers that show a transaction's stops without its starts.

Promises: docs/guarantees.md (in a transaction of up to 1,000 changes, those to one app become visible together),
docs/route-table.md (only on a full file system are stops applied one by one).
Trigger: a bulk write is on its way over a slow link when its owner's agent restarts. One transaction then replaces five
of an app's six instances.
Expected: every fresh answer of the peer has six routes.
--control omits the restart.
"""

# case: fixed K35

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts


def make_release(name: str, state: str) -> list[dict]:
    return [make_upsert(f"{name}-{index}", "web", state) for index in range(5)]


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("canary", "web"), *make_release("old", "running")])
    fleet.wait_for_all(lambda node: len(node.get_route_ids("web") or []) == 6, 20, "both servers have six routes")
    fleet.drop_packets([owner], [peer], "meta length gt 1000 limit rate over 200 kbytes/second")
    owner.commit_changes(make_bulk_upserts(10_000, 200))
    if not IS_CONTROL:
        restart_node(owner)
    owner.commit_changes(make_release("new", "running") + make_release("old", "stopped"))
    samples = sample_values(lambda: (ids := peer.get_route_ids("web")) and sorted(ids), 20)
has_partial_answer = any(ids is not None and len(ids) != 6 for _, ids in samples)
report_result(has_partial_answer, f"the peer's routes (None if stale) by time: {samples}")
