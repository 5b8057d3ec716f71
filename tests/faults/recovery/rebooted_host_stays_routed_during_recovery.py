"""Peers keep giving a rebooted host's dead instances as fresh routes for as long as its agent recovers its rows.

Promise: docs/guarantees.md, "After a host's reboot, its rows are unroutable until they are written again"; P7,
docs/guarantees.md (15 s).
Trigger: a host with 20 MB of rows reboots within 7 s and has an empty disk. Its downlink carries 8 Mbit/s.
Expected: web-1, which ended with the reboot, is no fresh route 15 s later.
Got: the starting agent's heartbeats keep it alive, and it tells of the reboot only with its epoch, after the recovery.
--control keeps the disk.
"""

# case: fixed K12

import shutil
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import is_true_within
from workloads import make_bulk_upserts

with Fleet(3) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web"), *make_bulk_upserts(100_000, 200)])
    fleet.wait_for_equal_digests(30)
    fleet.drop_packets(peers, [owner], "limit rate over 1000 kbytes/second")
    owner.simulate_reboot()
    reboot_time = time.monotonic()
    if not IS_CONTROL:
        shutil.rmtree(owner.data_directory)
    time.sleep(3)
    owner.start()
    is_true_within(lambda: not any(peer.get_route_ids("web") for peer in peers), 60)
    delay_s = time.monotonic() - reboot_time
    report_result(delay_s > 15, f"web-1 was a fresh route until {delay_s:.1f} s after the reboot")
