"""A restarted peer's fresh answers show the stop of a held transaction without the start in the same app.

Promise (docs/guarantees.md): in a transaction of up to 1,000 changes, those to one app become visible together.
Trigger: a bulk write is on its way over a slow link when its owner's agent restarts. The peers' agents restart too, and
one transaction then replaces one of the two instances of `web`.
--control omits the owner's restart.
Expected: each fresh answer is the state before the transaction or the state after it.
"""

# case: fixed K312

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts

BEFORE, AFTER = ["canary", "web-1"], ["canary", "web-2"]


def get_sorted_route_ids(node):
    route_ids = node.get_route_ids("web")
    return route_ids and sorted(route_ids)


with Fleet(4, ["syd", "nrt", "nrt", "nrt"]) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert(instance_id, "web") for instance_id in BEFORE])
    fleet.wait_for_all(lambda node: get_sorted_route_ids(node) == BEFORE, 20, "all servers have two routes")
    time.sleep(4)
    fleet.drop_packets([owner], peers, "meta length gt 1000 limit rate over 300 kbytes/second")
    owner.commit_changes(make_bulk_upserts(10_000, 200))
    if not IS_CONTROL:
        restart_node(owner)
    time.sleep(1)
    for peer in peers:
        peer.kill()
        peer.start()
        wait_until(lambda peer=peer: peer.get_json("/v1/status"), 10, f"{peer.name} answers")
        time.sleep(0.3)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    samples = sample_values(lambda: list(map(get_sorted_route_ids, peers)), 8)
has_partial_answer = any(route_ids not in (None, BEFORE, AFTER) for _, answers in samples for route_ids in answers)
report_result(has_partial_answer, f"the peers' fresh routes (None if stale) by time since the transaction: {samples}")
