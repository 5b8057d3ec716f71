"""A removed server that returns from an outdated backup undoes a stop if its first start is interrupted.

Promises: P6, and docs/guarantees.md: the rows "of a removed server that returns from an outdated backup" are unroutable
until they are written again (the removal variant of K27).
Trigger: backup, `zroute stop`, disk loss, `member remove`, restore. The agent is restarted with SIGTERM before it is ready.
Most of its `join` addresses are down, so that start takes 3 s; the bug needs only a kill before the first checkpoint.
--second-restore lets the start finish, and then restores the same backup again while all peers keep running.
--control has one restore and one start.
Expected: no server routes to the stopped instance.
"""

# case: fixed K27
# case: fixed K27 -- --second-restore

import signal
import sys
import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked

with Fleet(4) as fleet:
    peer, *_, owner = fleet.nodes
    owner.extra_arguments += [f"--join=127.1.9.{index}:7401" for index in range(1, 9)]
    owner.commit_changes([make_upsert("web-1", "web")])
    backup = create_backup(owner)
    run_checked(owner, "stop", "web-1")
    fleet.wait_for_equal_digests(20)
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20, "all servers show the stop")

    replace_disk(owner, backup)
    wait_until(lambda: peer.run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(2)
    owner.start()
    if "--second-restore" in sys.argv:
        fleet.wait_for_all(
            lambda node: node.get_rows() and node.get_route_ids("web") == [], 30, "the row is unroutable"
        )
        time.sleep(2)
        replace_disk(owner, backup)
        owner.start()
    elif not IS_CONTROL:
        wait_until(lambda: peer.get_json("/v1/status")["alive_count"] == 4, 20, "the owner has joined")
        assert not owner.is_ready(), "the first start has finished before the restart"
        owner.kill(signal.SIGTERM)
        owner.start()
    wait_until(owner.is_ready, 30, "the owner is ready")
    time.sleep(5)
    routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
report_result(any(routes.values()), f"fresh routes 5 s after the owner is ready: {routes}")
