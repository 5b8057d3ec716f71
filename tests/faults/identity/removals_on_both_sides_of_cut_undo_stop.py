"""Of two removals of one name on both sides of a cut, the merge forgets one's purged stop, which a backup then undoes.

Promises: P6; docs/guarantees.md (the rows "of a removed server that returns from an outdated backup" are unroutable).
Trigger: a backup, and a cut of the owner and a peer. The owner stops `web-1`, loses its disk, and is removed on that peer.
On the larger side a replacement writes an unrelated row, dies, and is removed. The cut heals, and the backup is
restored on the original host, without a reboot.
--control omits the removal on the smaller side.
Expected: no server routes to `web-1`.
"""

# case: fixed K350

import time

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked
from lifecycle import move_to_new_host, wait_for_writes
from polling import is_true_within

with Fleet(5, regions=["nrt"]) as fleet:
    original, holder, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    back_up_disk(original)
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    fleet.cut_network([original, holder])
    run_checked(original, "stop", "web-1")
    wait_until(lambda: holder.get_route_ids("web") == [], 20, "the holder shows the stop")
    lose_disk_and_table(original, restores_backup=True)
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead")
    if not IS_CONTROL:
        wait_until(lambda: holder.run_cli("member", "remove", original.name).returncode == 0, 30, "the first removal")
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([make_upsert("api-1", "api")])
    wait_until(lambda: all(peer.get_route_ids("api") for peer in peers), 20, "the write arrives")
    replacement.kill()
    wait_until(lambda: peers[0].run_cli("member", "remove", original.name).returncode == 0, 30, "the second removal")
    fleet.heal_network()
    wait_until(lambda: not is_dead(peers[0], holder) and not is_dead(holder, peers[0]), 30, "the heal")
    time.sleep(5)
    original.start([holder, *peers])
    wait_for_writes(original)
    is_true_within(lambda: holder.get_route_ids("web"), 5)
    time.sleep(2)
    routes = {node.name: node.get_route_ids("web") for node in fleet.get_running_nodes()}
report_result(any(routes.values()), f"fresh routes: {routes}")
