"""After an owner's quick restart, fresh answers show a transaction's stop without its change to another row of the app.

Promise (docs/guarantees.md): in a transaction of up to 1,000 changes, those to one app become visible together.
Trigger: a bulk write is on its way over a slow link when its owner's agent restarts. One transaction then stops the
primary of `db`, and changes the metadata of a replica to `role=primary`.
--weight raises the other instance's weight instead.
--other-owner gives the replica to the peer, and the transaction replaces the primary with a new instance.
--control omits the restart.
Expected: each fresh answer of the peer is the state before the transaction or the state after it, and the last is the latter.
"""

# case: fixed K190

import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts

PRIMARY, REPLICA = {"metadata": {"role": "primary"}}, {"metadata": {"role": "replica"}}


def get_fresh_routes(node):
    routes = node.get_json("/v1/routes/db").get("routes")
    return routes and sorted((route["id"], route["metadata"]["role"], route["weight"]) for route in routes)


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("db-1", "db", **PRIMARY)])
    (peer if "--other-owner" in sys.argv else owner).commit_changes([make_upsert("db-2", "db", **REPLICA)])
    fleet.wait_for_all(lambda node: len(get_fresh_routes(node) or []) == 2, 20, "both servers have two routes")
    expected = [None, get_fresh_routes(owner)]
    fleet.drop_packets([owner], [peer], "meta length gt 1000 limit rate over 200 kbytes/second")
    owner.commit_changes(make_bulk_upserts(10_000, 200))
    if not IS_CONTROL:
        restart_node(owner)
    fields = {**REPLICA, "weight": 200} if "--weight" in sys.argv else PRIMARY
    successor = make_upsert("db-3" if "--other-owner" in sys.argv else "db-2", "db", **fields)
    owner.commit_changes([make_upsert("db-1", "db", "stopped", **PRIMARY), successor])
    expected.append(get_fresh_routes(owner))
    samples = sample_values(lambda: get_fresh_routes(peer), 20)
has_partial_answer = any(routes not in expected for _, routes in samples)
report_result(
    has_partial_answer or samples[-1][1] != expected[-1], f"the peer's routes (None if stale) by time: {samples}"
)
