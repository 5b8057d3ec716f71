"""A removed server that returns from a backup recovers a row from before its stop, and every server routes to it.

Promises: P6; docs/guarantees.md (the rows of a removed server that returns from an outdated backup are unroutable until
written again); CHANGELOG.md ("A removal stays in force when an absent peer or the name returns").
Trigger: after the backup the row is updated, one peer's agent stops, and the row is stopped. The owner loses its disk, is
removed, and returns from the backup. Then that peer starts. No other agent restarts.
--control stops the peer before the update.
Expected: no server routes to the stopped instance.
"""

# case: fixed K27

import signal
import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked

with Fleet(5) as fleet:
    peer, *_, absent_peer, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    backup = create_backup(owner)
    fleet.wait_for_equal_digests(20)
    if IS_CONTROL:
        absent_peer.kill(signal.SIGTERM)
    owner.commit_changes([make_upsert("web-1", "web", weight=50)])
    fleet.wait_for_equal_digests(20)
    absent_peer.kill(signal.SIGTERM)
    run_checked(owner, "stop", "web-1")
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20, "all running servers show the stop")

    replace_disk(owner, backup)
    wait_until(lambda: peer.run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(2)
    owner.start()
    fleet.wait_for_all(lambda node: node.get_rows() and node.get_route_ids("web") == [], 30, "the row is unroutable")
    absent_peer.start()
    wait_until(absent_peer.is_ready, 30, "the peer is ready")
    time.sleep(8)
    routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
report_result(any(routes.values()), f"fresh routes 8 s after the peer is ready: {routes}")
