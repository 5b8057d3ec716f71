"""With the wall clock behind, a write that the disk has lost replaces a newer acknowledged stop.

Promise: P1; P6; docs/guarantees.md, "Steps of the wall clock have no effect".
Trigger: during a cut the owner returns from a backup without its table and with its clock two days behind its previous
run. It stops web-1, and restarts without its table before the heal.
Expected: web-1 stays stopped.
Got: every node routes to it after the heal. An owner that waits for the heal gets the stop afterwards. --last-survivor
forces its start during the cut.
--control keeps the clock.
"""

# case: fixed K15
# case: fixed K15 -- --last-survivor

import sys

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import make_clock_prefix, restart_node
from polling import is_true_within

IS_LAST_SURVIVOR = "--last-survivor" in sys.argv


def is_owner_ready() -> bool:
    return owner.get_json("/v1/status")["ready"]


with Fleet(3) as fleet:
    owner = fleet.nodes[0]
    owner.commit_changes([make_upsert("other-1", "other")])
    back_up_disk(owner)
    owner.command_prefix = make_clock_prefix(2 * 86400, shifts_file_times=True)
    restart_node(owner)
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    fleet.cut_network([owner])
    lose_disk_and_table(owner, restores_backup=True)
    if not IS_CONTROL:
        owner.command_prefix = []
    if IS_LAST_SURVIVOR:
        (owner.data_directory / "members.json").unlink(missing_ok=True)
    owner.start(bootstrap=IS_LAST_SURVIVOR)
    if not is_true_within(is_owner_ready, 20):
        fleet.heal_network()
        wait_until(is_owner_ready, 30, "the owner is ready after the heal")
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    owner.kill()
    owner.table_path.unlink()
    owner.start()
    is_true_within(is_owner_ready, 20)
    fleet.heal_network()
    fleet.wait_for_equal_digests(40)
    fleet.wait_for_all(lambda node: node.get_route_ids("other") == ["other-1"], 20)
    routes = [node.get_route_ids("web") for node in fleet.nodes]
    report_result(any(routes), f"routes after the heal: {routes}")
