"""A server that has missed a key rotation never starts if no other disk is left, even with `bootstrap`.

Promises: docs/runbook.md (Most servers lost; Lost disk; Key rotation).
Trigger: in a fleet of two, one server is stopped during a rotation. The other loses its disk, and both start.
--bootstrap leaves the other down, and follows "Most servers lost" on the survivor after a reboot.
Expected: the running agents become ready.
--control leaves out the rotation.
"""

# case: fixed K470
# case: fixed K470 -- --bootstrap

import signal
import sys
import time

from cluster_keys import rotate_key
from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import is_true_within

with Fleet(2) as fleet:
    peer, survivor = fleet.nodes
    for node in fleet.nodes:
        node.commit_changes([make_upsert(f"web-{node.name}", "web")])
    time.sleep(2)
    survivor.kill(signal.SIGTERM)
    if not IS_CONTROL:
        rotate_key(fleet)
    lose_disk_and_table(peer)
    if "--bootstrap" in sys.argv:
        survivor.simulate_reboot()
        (survivor.data_directory / "members.json").unlink()
        survivor.start(bootstrap=True)
    else:
        peer.start()
        survivor.start()
    is_ready = is_true_within(lambda: all(node.is_ready() for node in fleet.get_running_nodes()), 30)
    warnings = {node.name: node.get_json("/v1/status")["warnings"] for node in fleet.get_running_nodes()}
report_result(not is_ready, f"warnings: {warnings}")
