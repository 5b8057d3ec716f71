"""A snapshot of a disk routes a stopped instance beside one lagging peer, while the majority that has the stop is cut off.

Promises: P1 and P6. 0.3.0 gives only stale answers here.
Trigger: one of five servers is cut off and misses a stop. The owner returns to a snapshot of its disk within one boot,
without its table, on that server's side of the cut.
Expected: the stopped instance is no fresh route.
Got: both servers route to it until the heal, since one ready neighbor is a quorum.
--control restores a copy instead, which the agent recognizes.
"""

# case: fixed K13

from disks import create_backup, replace_disk, restore_snapshot
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, run_checked
from partitions import isolate_lagging_peer
from polling import is_true_within

with Fleet(5, ["nrt"]) as fleet:
    owner, lagging_peer, *holders = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    isolate_lagging_peer(fleet, lagging_peer)
    snapshot = create_backup(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    run_checked(owner, "wait", "--allow-unreachable", "1")
    (replace_disk if IS_CONTROL else restore_snapshot)(owner, snapshot)
    for holder in holders:
        holder.pause()
    fleet.heal_network()
    fleet.cut_network(holders)
    for holder in holders:
        holder.resume()
    owner.start()
    is_routed = is_true_within(lambda: owner.get_route_ids("web"), 30)
    report_result(is_routed, f"the answers: {get_answers([owner, lagging_peer], 'web')}")
