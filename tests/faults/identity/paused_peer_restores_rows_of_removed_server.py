"""A peer that was paused during `member remove` restores the purged rows, and a stopped instance is routed again.

Promises: P6; docs/runbook.md (a removal purges everywhere, and a server returns with the rows of its own disk).
Trigger: one agent is paused and gets no packets, like a suspended virtual machine.
The owner stops an instance, loses its disk and is removed. The name starts with an empty
disk, and is restarted with SIGTERM before it is ready. Most of its `join` addresses are down, so that start takes 3 s.
Then the paused agent resumes. No other agent restarts.
--wipe-again lets the first start finish, and then empties the disk again.
--idle-epoch stops the peer instead of pausing it, after a restart of the owner. The owner writes nothing since that restart.
--control has one start of the name.
Expected: no server routes to the removed server's instance.
"""

# case: fixed K213
# case: fixed K213 -- --idle-epoch

import signal
import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from lifecycle import restart_node
from polling import is_true_within

HAS_IDLE_EPOCH = "--idle-epoch" in sys.argv

with Fleet(5) as fleet:
    *peers, absent, owner = fleet.nodes
    owner.extra_arguments += [f"--join=127.1.9.{index}:7401" for index in range(1, 9)]
    owner.commit_changes([make_upsert("web-1", "web")])
    if HAS_IDLE_EPOCH:
        restart_node(owner)
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    if HAS_IDLE_EPOCH:
        absent.kill(signal.SIGTERM)
    else:
        absent.pause()
        fleet.cut_network([absent])
        run_checked(owner, "stop", "web-1")
        wait_until(lambda: all(peer.get_route_ids("web") == [] for peer in peers), 20, "the peers show the stop")
    replace_disk(owner, None)
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(2)
    owner.start()
    if "--wipe-again" in sys.argv:
        wait_until(owner.is_ready, 30, "the first start ends")
        replace_disk(owner, None)
        owner.start()
    elif not IS_CONTROL:
        wait_until(lambda: peers[0].get_json("/v1/status")["alive_count"] == 4, 20, "the owner has joined")
        assert not owner.is_ready(), "the first start has finished before the restart"
        owner.kill(signal.SIGTERM)
        owner.start()
    wait_until(owner.is_ready, 30, "the owner is ready")
    time.sleep(2)
    fleet.heal_network()
    absent.start() if HAS_IDLE_EPOCH else absent.resume()
    is_true_within(lambda: all(peer.get_route_ids("web") for peer in peers), 12)
    routes = {peer.name: peer.get_route_ids("web") for peer in peers}
report_result(any(routes.values()), f"fresh routes on the servers that saw the removal: {routes}")
