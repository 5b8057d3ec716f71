"""An outdated removal marker keeps a server that has since returned from recovering its rows, and every peer drops them.

Promise: P1 (after an old or empty disk, the owner recovers what its peers hold).
Trigger: a server is down and is removed. One agent is then cut off. The server returns with its disk, and its instance is
routed again. It writes nothing, and loses its disk.
The cut ends, and at that moment it starts with that agent as its `join` address.
--backup restores a backup from before the write instead of an empty disk.
--all-seeds lists all peers as `join` addresses, that agent first.
--partial lets the owner reach that agent 1.5 s before the other peers do, which avoids a race with their records.
--control ends the cut 8 s before the disk loss.
Expected: every server routes to the instance.
"""

# case: fixed K213 -- --partial

import sys
import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

with Fleet(5) as fleet:
    *peers, lagging, owner = fleet.nodes
    time.sleep(1)
    backup = create_backup(owner) if "--backup" in sys.argv else None
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    owner.kill()
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(2)
    fleet.cut_network([lagging])
    owner.start()
    wait_until(lambda: all(peer.get_route_ids("web") for peer in peers), 30, "the peers route to the instance again")
    wait_until(owner.is_ready, 30, "the owner is ready")
    if IS_CONTROL:
        fleet.heal_network()
    time.sleep(8)
    replace_disk(owner, backup)
    if "--partial" in sys.argv:
        lagging.pause()
        fleet.heal_network()
        fleet.cut_network([lagging], peers)
        lagging.resume()
    owner.start([lagging, *peers] if "--all-seeds" in sys.argv else [lagging])
    time.sleep(1.5 if "--partial" in sys.argv else 0)
    fleet.heal_network()
    wait_until(owner.is_ready, 30, "the owner is ready")
    time.sleep(3)
    is_true_within(lambda: all(node.get_route_ids("web") for node in fleet.nodes), 10)
    row_ids = {node.name: [key[1] for key in node.get_rows() or {}] for node in fleet.nodes}
    routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
report_result(not all(routes.values()), f"fresh routes: {routes}; rows: {row_ids}")
