"""A late recovery deletes an acknowledged row from every node, although connected peers held it.

Promise: P1, "after an old or empty disk the owner recovers what its peers hold"; docs/guarantees.md.
Trigger: the owner returns from a backup without its table during a cut, and deletes 33,000 other ids before the heal.
Expected: web-1, which no client has deleted, is on every node after the heal.
Got: no node has it. An owner that is cut off alone may refuse the deletes. With --lagging it reaches a peer that lacks
web-1, and must accept them.
--rewrite expects web-1 to be listed unchanged on every node, and routed once a client has written it again.
--excess deletes 330,000 ids.
--control deletes 64 ids, whose tombstones all stay. With more, web-1 is a conflict.
"""

# case: fixed K24
# case: fixed K24 -- --lagging --control
# case: fixed K24 -- --lagging --rewrite
# case: fixed K24 -- --lagging --excess --rewrite

import sys

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import try_restart_node
from partitions import isolate_holder, isolate_lagging_peer
from polling import is_true_within

HAS_LAGGING_PEER = "--lagging" in sys.argv

with Fleet(3) as fleet:
    owner, lagging_peer, holder = fleet.nodes
    owner.commit_changes([make_upsert("other-1", "other")])
    back_up_disk(owner)
    if HAS_LAGGING_PEER:
        isolate_lagging_peer(fleet, lagging_peer)
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: holder.get_route_ids("web") == ["web-1"], 10, "the holder has web-1")
    if HAS_LAGGING_PEER:
        lose_disk_and_table(owner, restores_backup=True)
        isolate_holder(fleet, holder)
    else:
        fleet.wait_for_equal_digests(10)
        fleet.cut_network([owner])
        lose_disk_and_table(owner, restores_backup=True)
    if try_restart_node(owner) or HAS_LAGGING_PEER:
        for batch in range(10 if "--excess" in sys.argv else 1):
            owner.commit_changes(
                [{"op": "delete", "id": f"job-{batch}-{index}"} for index in range(64 if IS_CONTROL else 33_000)]
            )
    fleet.heal_network()
    if "--rewrite" in sys.argv:
        key = (owner.name, "web-1")
        if is_true_within(lambda: all(key in (node.get_rows("state=running") or {}) for node in fleet.nodes), 30):
            owner.commit_changes([make_upsert("web-1", "web")])
    has_recovered = is_true_within(lambda: all(node.get_route_ids("web") == ["web-1"] for node in fleet.nodes), 30)
    report_result(not has_recovered, f"routes after the heal: {[node.get_route_ids('web') for node in fleet.nodes]}")
