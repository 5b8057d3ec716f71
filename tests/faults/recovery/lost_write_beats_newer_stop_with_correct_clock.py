"""A recovery puts an owner's versions minutes ahead of its clock, so after another disk loss an older write wins.

Promise: an owner's new writes win over those that its disk has lost, and a shown stop stays (CHANGELOG.md, P1, P6).
Trigger: the owner starts from a backup during a cut, and a lease expires on a row that a lost write had changed. Within
two minutes of that recovery it starts from the backup in a cut again, stops an instance, and loses its table.
Expected: the instance stays stopped after the heal. Every clock is correct throughout.
--control: the lease does not expire.
"""

# case: fixed K15

import time

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import get_answers
from lifecycle import restart_node


def restore_backup_during_cut(fleet, node):
    fleet.cut_network([node])
    lose_disk_and_table(node, restores_backup=True)
    # Only the start of a last survivor needs no peer.
    (node.data_directory / "members.json").unlink(missing_ok=True)
    node.start(bootstrap=True)
    wait_until(lambda: node.get_json("/v1/status")["ready"], 40, "the owner is ready")


with Fleet(3) as fleet:
    owner = fleet.nodes[2]
    owner.commit_changes([make_upsert("job-1", "job", ttl_seconds=3600 if IS_CONTROL else 2)])
    back_up_disk(owner)
    owner.commit_changes([make_upsert("job-1", "job")])
    fleet.wait_for_equal_digests(10)

    restore_backup_during_cut(fleet, owner)
    time.sleep(3)
    fleet.heal_network()
    fleet.wait_for_all(Node.is_ready, 30)
    fleet.wait_for_equal_digests(30)
    offset_s = owner.commit_changes([make_upsert("web-1", "web")]) / 1e6 - time.time()
    fleet.wait_for_equal_digests(10)

    restore_backup_during_cut(fleet, owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    owner.kill()
    owner.table_path.unlink()
    fleet.heal_network()
    restart_node(owner)
    fleet.wait_for_equal_digests(30)
    answers = get_answers(fleet.nodes, "web")
    report_result(any(answers.values()), f"versions were {offset_s:.0f} s ahead of the clock; fresh routes: {answers}")
