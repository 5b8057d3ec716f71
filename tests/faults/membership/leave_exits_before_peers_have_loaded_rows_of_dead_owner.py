"""A server that leaves does not hand over an owner of which its peers have no complete copy, so those rows are lost.

Promises: P1 (after an empty disk, the owner recovers what its peers hold) and docs/runbook.md (Retiring a server).
Trigger: an owner dies with its disk. Two new servers join the holder over links of 100 kB/s, and are ready while they
still load that owner. The holder then leaves, and the owner starts on an empty disk.
Expected: the leave waits until its peers have the owner's rows, or ends unconfirmed.
Got: the leave is confirmed at once, the peers roll their loads back, and the owner recovers no row.
--large has 200,000 rows and 2.5 MB/s. --control leaves once the digests are equal.
--earlier-row gives the two servers one earlier row of the owner. The leave then notices what they lack, and it holds.
"""

# case: fixed K1004

import os
import sys
import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_member, is_dead
from polling import is_true_within

ROW_COUNT, RANDOM_BYTE_COUNT, RATE_KB_PER_S = (200_000, 80, 2500) if "--large" in sys.argv else (1500, 450, 100)
LEAVE_EXIT_CODE = 3


def start_servers(nodes, seed):
    for node in nodes:
        node.start([seed])
    wait_until(lambda: all(node.is_ready() for node in nodes), 30, "the new servers are ready")


def count_rows(node, owner):
    return get_member(node, owner.name).get("row_count")


with Fleet(2, ["nrt"]) as fleet:
    holder, owner = fleet.nodes
    new_servers = [fleet.add_node(name, "nrt") for name in ("n2", "n3")]
    owner.commit_changes([make_upsert("web-0", "web")])
    if "--earlier-row" in sys.argv:
        start_servers(new_servers, holder)
        fleet.wait_for_equal_digests(10)
        for node in new_servers:
            node.kill()
    metadata_values = (os.urandom(RANDOM_BYTE_COUNT).hex() for _ in range(1, ROW_COUNT))
    owner.commit_changes(
        [make_upsert(f"web-{index}", "web", metadata={"key": value}) for index, value in enumerate(metadata_values, 1)]
    )
    wait_until(lambda: count_rows(holder, owner) == ROW_COUNT, 10, "the holder has all rows")
    owner.kill()
    delete_state(owner)
    wait_until(lambda: is_dead(holder, owner), 20, "the death")
    fleet.drop_packets([holder], new_servers, f"meta length > 600 limit rate over {RATE_KB_PER_S} kbytes/second")
    start_servers(new_servers, holder)
    if IS_CONTROL:
        fleet.wait_for_equal_digests(60)
    start_time = time.monotonic()
    holder.run_cli("leave", "--timeout", "60")
    exit_code, leave_duration_s = holder.process.wait(15), time.monotonic() - start_time
    holder.process = None
    fleet.heal_network()
    if exit_code != LEAVE_EXIT_CODE:
        holder.start(new_servers)
    owner.start(new_servers)
    wait_until(owner.is_ready, 40, "the owner is ready")
    is_recovered = is_true_within(lambda: count_rows(owner, owner) == ROW_COUNT, 25)
    report_result(
        not is_recovered,
        f"the holder exited with {exit_code} after {leave_duration_s:.1f} s; "
        f"the owner has {count_rows(owner, owner)} of {ROW_COUNT} rows",
    )
