"""A recovery deletes an acknowledged row that the owner's disk holds, because a client has deleted another row.

Promise: P1; docs/guarantees.md; crates/zroute-proto/README.md (recovery restores rows "except keys written or deleted
since").
Trigger: web-1 is written during a cut. The owner starts once on an unmounted volume, where a client writes and deletes
job-2. The owner then restarts on its volume.
Expected: every node has web-1, which no client has deleted.
Got: no node has it.
--control stops job-2 instead of deleting it.
"""

# case: fixed K23

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states
from lifecycle import try_restart_node

with Fleet(3) as fleet:
    owner = fleet.nodes[1]
    fleet.cut_network([owner])
    owner.commit_changes([make_upsert("web-1", "web")])
    owner.simulate_reboot()
    volume, owner.data_directory = owner.data_directory, fleet.directory / "unmounted"
    fleet.heal_network()
    assert try_restart_node(owner)
    owner.commit_changes([make_upsert("job-1", "job"), make_upsert("job-2", "job")])
    owner.commit_changes([make_upsert("job-2", "job", "stopped") if IS_CONTROL else {"op": "delete", "id": "job-2"}])
    fleet.wait_for_all(lambda node: node.get_route_ids("job") == ["job-1"], 20)
    owner.data_directory = volume
    assert try_restart_node(owner)
    fleet.wait_for_all(lambda node: node.get_route_ids("job"), 20, "the owner recovers")
    fleet.wait_for_equal_digests(20)
    states = [get_states(node, "web") for node in fleet.nodes]
    report_result(not all(states), f"the rows of web on each node: {states}")
