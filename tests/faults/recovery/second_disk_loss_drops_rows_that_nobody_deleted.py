"""A recovery deletes an acknowledged row that the owner's disk holds, although no client has deleted any row.

Promise: P1; docs/guarantees.md.
Trigger: web-1 is written during a cut and is only in a backup. The owner starts from an empty disk and writes one other
row twice. The operator then restores the backup to get web-1 back.
Expected: every node has web-1.
Got: the overwritten version counts as a possible delete, so no node has it.
--control writes the other row once.
"""

# case: fixed K23

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states
from lifecycle import try_restart_node

with Fleet(3) as fleet:
    owner = fleet.nodes[0]
    fleet.cut_network([owner])
    owner.commit_changes([make_upsert("web-1", "web")])
    back_up_disk(owner)
    lose_disk_and_table(owner)
    fleet.heal_network()
    assert try_restart_node(owner)
    for state in ["running"] if IS_CONTROL else ["starting", "running"]:
        owner.commit_changes([make_upsert("job-1", "job", state)])
    fleet.wait_for_all(lambda node: node.get_route_ids("job"), 20)
    lose_disk_and_table(owner, restores_backup=True)
    assert try_restart_node(owner)
    fleet.wait_for_all(lambda node: node.get_route_ids("job"), 20, "the owner recovers")
    fleet.wait_for_equal_digests(20)
    states = [get_states(node, "web") for node in fleet.nodes]
    report_result(not all(states), f"the rows of web on each node: {states}")
