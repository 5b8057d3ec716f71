"""On a stalled disk each 1,000 verdicts wait 250 ms in turn, so the routes of many crashed instances end late.

Promise (docs/health.md, Faults): on a stalled disk a verdict takes effect after 250 ms.
Trigger: 60,000 rows have a lease of 8 s, which nobody renews. The disk stalls before they end.
Expected: the peer has no route 4 s after the first lease has ended.
--full fills the disk instead. --control does neither.
"""

# case: fixed timed K425
# case: fixed timed K425 -- --full

import sys
import time

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

ROW_COUNT = 60_000


def count_routes():
    time.sleep(0.1)
    return sum(app["routable_count"] for app in peer.get_json("/v1/apps")["apps"])


fleet = Fleet(2)
owner, peer = fleet.nodes
stall_path = fleet.directory / "stall"
owner.extra_arguments = ["--disk-stall-file", stall_path]
disk = mount_tmpfs(fleet.directory / "disk", "32m")
owner.data_directory = disk / "data"
with fleet:
    owner.commit_changes([make_upsert(f"web-{index}", "web", ttl_seconds=8) for index in range(ROW_COUNT)])
    wait_until(lambda: count_routes() == ROW_COUNT, 6, "the routes arrive")
    if "--full" in sys.argv:
        fill_file_system(disk)
    elif not IS_CONTROL:
        stall_path.touch()
    wait_until(lambda: count_routes() < ROW_COUNT, 15, "the first lease ends")
    delay_s = wait_until(lambda: count_routes() == 0, 40, "the last lease ends")
    report_result(delay_s > 4, f"the last of {ROW_COUNT} routes ended {delay_s:.1f} s after the first")
