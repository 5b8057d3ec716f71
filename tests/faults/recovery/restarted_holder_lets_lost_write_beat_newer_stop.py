"""After its holders have restarted, a write that the disk has lost replaces a newer acknowledged stop.

Promise: P1; P6; docs/guarantees.md, "Steps of the wall clock have no effect".
Trigger: a run with its clock 8 s ahead starts web-1. During a cut the owner returns from a backup with the correct clock,
as a last survivor, and stops web-1. Both peers restart before the heal.
Expected: web-1 stays stopped.
--refetch deletes each peer's table, so that it fetches the lost write from the other. --control restarts no peer.
"""

# case: fixed K15

import sys
import time

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import make_clock_prefix, restart_node

CLOCK_OFFSET_S = 8

with Fleet(3) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("other-1", "other")])
    back_up_disk(owner)
    owner.command_prefix = make_clock_prefix(CLOCK_OFFSET_S, shifts_file_times=True)
    restart_node(owner)
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    fleet.cut_network([owner])
    lose_disk_and_table(owner, restores_backup=True)
    owner.command_prefix = []
    (owner.data_directory / "members.json").unlink(missing_ok=True)
    owner.start(bootstrap=True)
    wait_until(owner.is_ready, 20, "the owner is ready")
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    for peer in [] if IS_CONTROL else peers:
        peer.kill()
        if "--refetch" in sys.argv:
            peer.table_path.unlink()
        peer.start()
        wait_until(peer.is_ready, 40, "the peer is ready")
        time.sleep(2)
    # The lost epoch is then no longer in the future.
    time.sleep(CLOCK_OFFSET_S)
    fleet.heal_network()
    fleet.wait_for_equal_digests(40)
    fleet.wait_for_all(lambda node: node.get_route_ids("other") == ["other-1"], 20)
    routes = [node.get_route_ids("web") for node in fleet.nodes]
    report_result(any(routes), f"routes after the heal: {routes}")
