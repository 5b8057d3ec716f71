"""A data directory that has none of the loaded keys is taken for one of another cluster, although it is of this one.

Promises: P1; docs/runbook.md ("A server that is down meanwhile needs the final file before it can join").
Trigger: the key is rotated while a server is down. It reboots with the final file, and reaches only a server that was added
after the rotation and has restarted since.
--stopped replaces the key while all agents are stopped instead.
--sole does that to a fleet of one server without `join`.
Expected: every agent becomes ready, and the server keeps its row.
"""

# case: fixed K470
# case: fixed K470 -- --stopped
# case: fixed K470 -- --sole

import subprocess
import sys
import time

from harness import ZROUTE, Fleet, make_upsert, report_result, wait_until
from inspection import get_states

with Fleet(1 if "--sole" in sys.argv else 2) as fleet:
    owner = fleet.nodes[-1]
    owner.commit_changes([make_upsert("web-1", "web", "starting")])
    old_key, new_key = fleet.key_file.read_bytes(), subprocess.check_output([ZROUTE, "keygen"])
    if "--stopped" in sys.argv or "--sole" in sys.argv:
        for node in fleet.nodes:
            node.kill()
        fleet.key_file.write_bytes(new_key)
        for node in fleet.nodes:
            node.start()
    else:
        peer = fleet.nodes[0]
        owner.simulate_reboot()
        for keys in (old_key + new_key, new_key + old_key, new_key):
            previous = peer.get_json("/v1/status")["key_fingerprints"]
            fleet.key_file.write_bytes(keys)
            wait_until(lambda old=previous: peer.get_json("/v1/status")["key_fingerprints"] != old, 10, "the reload")
        added = fleet.add_node("added", peer.region)
        added.start([peer])
        wait_until(added.is_ready, 20, "the added server is ready")
        time.sleep(2)
        added.kill()
        added.start([peer])
        wait_until(added.is_ready, 20, "the added server has restarted")
        fleet.cut_network([owner], [peer])
        owner.start([added])
    try:
        fleet.wait_for_all(lambda node: node.is_ready() and "web-1" in get_states(node, "web"), 30, "the row is listed")
        error = None
    except TimeoutError as timeout:
        error = timeout
report_result(error is not None, f"error: {error}")
