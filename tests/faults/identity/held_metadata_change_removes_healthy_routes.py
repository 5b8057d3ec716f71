"""After a quick restart, a change of metadata alone removes running instances from a peer's routes, also the last known ones.

Promises (docs/guarantees.md, docs/concepts.md): a quick restart of an agent changes no healthy route, and a stale answer
carries the last known routes.
Trigger: a bulk write is on its way over a slow link when its owner's agent restarts. A transaction then changes only the
metadata of both instances of `web`, which keep running at their addresses.
--renewal puts that change in the bulk write, and only renews the leases after the restart.
Expected: the peer always returns both instances, fresh or stale.
--control omits the restart.
"""

# case: fixed K190

import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts


def make_web_upserts(revision):
    return [make_upsert(f"web-{index}", "web", metadata={"config": revision}, ttl_seconds=120) for index in range(2)]


def get_answer(node):
    answer = node.get_json("/v1/routes/web?stale=true")
    return "stale" if answer.get("stale") else "fresh", len(answer["routes"])


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes(make_web_upserts("1"))
    fleet.wait_for_all(lambda node: get_answer(node) == ("fresh", 2), 20)
    fleet.drop_packets([owner], [peer], "meta length gt 1000 limit rate over 200 kbytes/second")
    owner.commit_changes(make_bulk_upserts(10_000, 200) + (make_web_upserts("2") if "--renewal" in sys.argv else []))
    if not IS_CONTROL:
        restart_node(owner)
    owner.commit_changes(make_web_upserts("2"))
    samples = sample_values(lambda: get_answer(peer), 15)
report_result(any(route_count != 2 for _, (_, route_count) in samples), f"the peer's routes of web by time: {samples}")
