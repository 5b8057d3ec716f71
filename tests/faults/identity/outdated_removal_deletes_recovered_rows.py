"""An outdated removal makes a start drop the rows that it has recovered, and then delete them from their holders.

Promises: P1; docs/guarantees.md (K13: a start that reaches no holder of its latest changes recovers them once one returns).
Trigger: a server is down and is removed while two peers are cut off. Two others get the removal, and are then cut off too.
The server returns with its disk, and `web-1` is routed again. It loses its disk, starts, and recovers `web-1` from the
first two. Then it reaches the two with the outdated removal, and becomes ready. Then all cuts end.
--removal-first lets it reach only the two with the removal at first, and the first two afterwards.
--control cuts off all four before the removal.
Expected: every server routes to `web-1`.
"""

# case: fixed K360
# case: fixed K490 -- --removal-first

import sys
import time

from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import wait_for_writes
from polling import is_true_within

with Fleet(7, ["nrt"]) as fleet:
    owner, holders, peers_with_copy, peers_with_removal = fleet.nodes[6], *(fleet.nodes[i : i + 2] for i in (0, 2, 4))

    def replace_cuts(*sides):
        """Cut off each of `sides`. The agents are paused meanwhile, so that no message crosses a cut."""
        for node in fleet.get_running_nodes():
            node.pause()
        fleet.heal_network()
        for side in sides:
            fleet.cut_network(side)
        fleet.cut_network(peers_with_copy, peers_with_removal)
        for node in fleet.get_running_nodes():
            node.resume()

    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    fleet.cut_network(peers_with_copy)
    if IS_CONTROL:
        fleet.cut_network(peers_with_removal)
    owner.kill()
    wait_until(lambda: holders[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    if not IS_CONTROL:
        wait_until(lambda: not any(peer.get_rows("app=web") for peer in peers_with_removal), 20, "the removal arrives")
    fleet.cut_network(peers_with_removal)
    owner.start(holders)
    wait_for_writes(owner)
    wait_until(lambda: all(holder.get_route_ids("web") for holder in holders), 20, "the owner returns")
    time.sleep(3)
    lose_disk_and_table(owner)
    replace_cuts(holders, peers_with_copy if "--removal-first" in sys.argv else peers_with_removal)
    owner.start([*peers_with_copy, *peers_with_removal, *holders])
    time.sleep(3)
    replace_cuts(holders)
    wait_for_writes(owner)
    fleet.heal_network()
    time.sleep(10)
    is_routed = is_true_within(lambda: all(node.get_route_ids("web") for node in fleet.nodes), 5)
    rows = {node.name: [row["routable"] for row in (node.get_rows("app=web") or {}).values()] for node in fleet.nodes}
    recovery_count = owner.log_path.read_text().count("recovered changes")
report_result(not is_routed, f"`routable` of each listed row: {rows}; recoveries: {recovery_count}")
