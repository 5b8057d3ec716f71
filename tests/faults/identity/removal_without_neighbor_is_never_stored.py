"""An agent without a neighbor never stores a removal while another member remains, so its restart undoes the removal.

Promises: P6, docs/runbook.md (it is K6); with --reboot docs/guarantees.md and docs/runbook.md (dead servers count only
until they are removed; it is K129).
Trigger: one of five agents is down. Three servers die, one of them after a stop and with its disk. The survivor removes
those three, and restarts 10 s later with the absent agent. The owner's name then joins with an empty disk.
--reboot reboots both instead.
--control starts the absent agent before the survivor's restart.
Expected: both become ready, and the survivor does not route to the stopped instance.
"""

# case: fixed K147
# case: fixed K147 -- --reboot

import signal
import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import run_checked
from polling import is_true_within

with Fleet(5) as fleet:
    survivor, absent, *dead_nodes = fleet.nodes
    owner = dead_nodes[0]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(3)
    absent.kill()
    run_checked(owner, "stop", "web-1")
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20)
    for node in dead_nodes:
        replace_disk(node, None)
    for node in dead_nodes:
        wait_until(lambda: survivor.run_cli("member", "remove", node.name).returncode == 0, 30, "the removal")
    if IS_CONTROL:
        absent.start()
    time.sleep(10)
    for node in (survivor, absent):
        node.kill(signal.SIGTERM)
        if "--reboot" in sys.argv:
            node.simulate_reboot()
    survivor.start()
    absent.start()
    if not is_true_within(lambda: survivor.is_ready() and absent.is_ready(), 40):
        report_result(True, f"not ready: {survivor.get_json('/v1/status')['warnings']}")
    time.sleep(2)
    owner.start()
    fleet.wait_for_all(Node.is_ready, 40)
    is_routed = is_true_within(lambda: survivor.get_route_ids("web"), 8)
report_result(is_routed, f"the survivor has a fresh route to the stopped instance: {is_routed}")
