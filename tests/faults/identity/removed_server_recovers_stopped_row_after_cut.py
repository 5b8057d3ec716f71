"""A removed server that returns from a backup undoes a stop everywhere when a cut-off peer reconnects (K27).

Promises: P6; docs/guarantees.md (the rows of a removed server that returns from an outdated backup are unroutable until
written again).
Trigger: after the backup the row is updated, one peer is cut off and paused, and the row is stopped. The owner loses its disk, is
removed, and returns from the backup. Then the peer resumes. No other agent restarts.
--no-pause only cuts the peer off, which shows the bug in about 40% of the runs.
--control cuts the peer off before the update.
Expected: no server routes to the stopped instance.
"""

# case: fixed K27

import sys
import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked

with Fleet(5) as fleet:
    *peers, absent_peer, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    backup = create_backup(owner)
    if IS_CONTROL:
        fleet.cut_network([absent_peer])
    owner.commit_changes([make_upsert("web-1", "web", weight=50)])
    if not IS_CONTROL:
        fleet.wait_for_equal_digests(20)
        fleet.cut_network([absent_peer])
    if "--no-pause" not in sys.argv:
        absent_peer.pause()
    run_checked(owner, "stop", "web-1")
    wait_until(lambda: all(peer.get_route_ids("web") == [] for peer in peers), 20, "the peers show the stop")

    replace_disk(owner, backup)
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(2)
    owner.start()
    wait_until(
        lambda: all(node.get_rows() and node.get_route_ids("web") == [] for node in [*peers, owner]),
        30,
        "the row is unroutable",
    )
    time.sleep(1)
    fleet.heal_network()
    absent_peer.resume()
    fleet.wait_for_equal_digests(60)
    time.sleep(3)
    routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
report_result(any(routes.values()), f"fresh routes after the heal: {routes}")
