"""Restarted agents discard their stored removal if the removed name starts with them, so a stop is undone.

Promises: P6; docs/guarantees.md (the rows of a removed server that returns from an outdated backup are unroutable until
written again); docs/runbook.md (a removal purges everywhere).
Trigger: backup, `zroute stop`, disk loss, `member remove`. The other agents stop, and start again within 5 s of each
other with their disks and tables. The owner starts from the backup with the first of them.
--empty starts the owner with an empty disk instead. A peer that was down since before the stop starts afterwards.
--control starts the owner once the restarted agents are ready.
Expected: no server routes to the stopped instance.
"""

# case: fixed K210
# case: fixed K210 -- --empty

import signal
import sys
import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from lifecycle import start_nodes

HAS_EMPTY_DISK = "--empty" in sys.argv


with Fleet(5) as fleet:
    owner, *peers = reversed(fleet.nodes)
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    backup = None if HAS_EMPTY_DISK else create_backup(owner)
    absent_peers = [peers.pop(0)] if HAS_EMPTY_DISK else []
    for peer in absent_peers:
        peer.kill(signal.SIGTERM)
    run_checked(owner, "stop", "web-1")
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20, "all servers show the stop")
    replace_disk(owner, backup)
    time.sleep(10)
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(3)
    for peer in peers:
        peer.kill(signal.SIGTERM)
    for node in [peers[0]] if IS_CONTROL else [peers[0], owner]:
        node.start()
    time.sleep(5)
    start_nodes(*peers[1:])
    if IS_CONTROL:
        owner.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 30, "all agents are ready")
    start_nodes(*absent_peers)
    time.sleep(3)
    routes = {node.name: node.get_route_ids("web") for node in peers}
report_result(any(routes.values()), f"fresh routes on the servers that saw the stop and the removal: {routes}")
