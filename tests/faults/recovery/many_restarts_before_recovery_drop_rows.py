"""A late recovery deletes an acknowledged row from the peers that hold it, after many restarts of its owner.

Promise: P1, "after an old or empty disk the owner recovers what its peers hold"; CHANGELOG.md; docs/guarantees.md.
Trigger: an owner with 25 earlier restarts starts from a backup while the holder of web-1 is down. It restarts 25 more
times with one write each, and then loses its table. A peer that has missed web-1 stays up, which keeps the restarts
short.
Expected: every node has web-1 after the holder's return.
Got: no node has it. With --stop the lost write is a stop of web-1, which must then be stopped on every node.
--control restarts 5 times.
"""

# case: fixed K24
# case: fixed K24 -- --stop

import sys

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states
from lifecycle import try_restart_node
from polling import is_true_within

LOST_STATE = "stopped" if "--stop" in sys.argv else "running"

with Fleet(3) as fleet:
    owner, lagging, holder = fleet.nodes
    for index in range(25):
        assert try_restart_node(owner)
        owner.commit_changes([make_upsert(f"other-{index}", "other")])
    if LOST_STATE == "stopped":
        owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    back_up_disk(owner)
    fleet.cut_network([lagging])
    owner.commit_changes([make_upsert("web-1", "web", LOST_STATE)])
    wait_until(lambda: get_states(holder, "web") == {"web-1": LOST_STATE}, 10, "the holder has web-1")
    lose_disk_and_table(owner, restores_backup=True)
    holder.kill()
    fleet.heal_network()
    restart_count = 5 if IS_CONTROL else 25
    for index in range(restart_count + 1):
        if index == restart_count:
            owner.kill()
            owner.table_path.unlink()
        if not try_restart_node(owner):
            break
        owner.commit_changes([make_upsert(f"job-{index}", "job")])
    holder.start()
    fleet.wait_for_equal_digests(30)
    has_recovered = is_true_within(
        lambda: all(get_states(node, "web") == {"web-1": LOST_STATE} for node in fleet.nodes), 10
    )
    report_result(
        not has_recovered, f"the rows of web on each node: {[get_states(node, 'web') for node in fleet.nodes]}"
    )
