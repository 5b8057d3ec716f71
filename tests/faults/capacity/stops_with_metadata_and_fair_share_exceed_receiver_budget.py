"""Stops that add metadata, and then a write within a fair share, exceed what receivers store, so a healthy owner is masked.

Promises: an acknowledged write reaches every connected server, and a healthy server's routes do not change.
Trigger: both tables are on 16 MiB file systems. n0 writes rows up to its quota, and stops them with a reason until that
gets 507. n1 then writes within its fair share. Each write waits until both tables agree. Then n1's host reboots.
Expected: n1 routes n0's running instance. Got: n1 masks n0 for as long as the rows exist.
--lease lets one lease of n0 expire instead of the reboot. --control stops the rows without a reason.
"""

# case: fixed K183
# case: fixed K183 -- --lease

import os
import sys
import time

from disks import mount_table_file_system
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result
from lifecycle import try_restart_node
from polling import is_true_within
from workloads import send_changes

BATCH_SIZE = 50


def write_batches(node: Node, state: str, keys: list[str], max_count: int) -> int:
    """Return how many rows were acknowledged before the first 507."""
    for start in range(0, max_count, BATCH_SIZE):
        rows = [
            make_upsert(f"job-{index}", "job", state, metadata={key: os.urandom(100).hex() for key in keys})
            for index in range(start, start + BATCH_SIZE)
        ]
        if send_changes(node, rows)[0] == 507:
            return start
        fleet.wait_for_equal_digests(10)
    return max_count


fleet = Fleet(2)
for node in fleet.nodes:
    mount_table_file_system(node, "16m")
with fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("task-1", "task", ttl_seconds=100)])
    keys = ["image", "command", "labels"]
    row_count = write_batches(owner, "running", keys, 100_000)
    stop_count = write_batches(owner, "stopped", keys if IS_CONTROL else [*keys, "reason"], row_count)
    peer_count = write_batches(peer, "running", keys, 100_000)
    if "--lease" in sys.argv:
        owner.commit_changes([make_upsert("task-1", "task", ttl_seconds=1)])
        time.sleep(3)
    else:
        peer.simulate_reboot()
        assert try_restart_node(peer)
    is_routed = is_true_within(lambda: peer.get_route_ids("web") == ["web-1"], 15)
    warnings = peer.get_json("/v1/status").get("warnings")
    report_result(not is_routed, f"after {row_count} rows, {stop_count} stops and {peer_count} rows of n1: {warnings}")
