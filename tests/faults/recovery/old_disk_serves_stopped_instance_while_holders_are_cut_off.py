"""An owner on an old disk gives a stopped instance as a fresh route while the peers that hold the stop are cut off.

Promise: docs/guarantees.md, "A node that comes back with an old or empty disk catches up before it votes or answers";
P2; P6.
Trigger: the owner returns from a backup without its table, and reaches only a peer that has missed the stop.
Expected: the owner, which has shown the stop, gives no fresh route to web-1.
Got: a fresh route to web-1 until the cut heals.
--control heals the cut before the owner starts.
"""

# case: fixed K13

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import sample_values

with Fleet(4, ["nrt"]) as fleet:
    owner, lagging, *holders = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    back_up_disk(owner)
    lagging.kill()
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: all(holder.get_route_ids("web") == [] for holder in holders), 10, "the stop arrives")
    lose_disk_and_table(owner, restores_backup=True)
    if not IS_CONTROL:
        fleet.cut_network([owner, lagging])
    lagging.start()
    owner.start()
    samples = sample_values(lambda: owner.get_route_ids("web"), 25)
    report_result(any(ids for _, ids in samples), f"the owner's fresh routes by seconds since its start: {samples}")
