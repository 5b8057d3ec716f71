"""The first server, with an intact disk, takes itself for the whole fleet after a reboot and serves fresh empty
answers.

Promises: crates/zroute-proto/README.md, docs/concepts.md, docs/guarantees.md (a node whose members are out of reach
serves lookups only as stale), docs/guarantees.md.
Trigger: it stops (SIGTERM) within 1 s of the second server's join, after it has routed to that server, and reboots into
a cut. With --full-disk there is no race: its disk is full from before the join until the reboot. --control waits until
members.json has the peer.
Expected: stale answers for the peer's app.
Got: fresh empty answers from 3 s after the start until the cut ends.
"""

# case: fixed K121
# case: fixed K121 -- --full-disk

import signal
import sys
import time

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import sample_values

has_full_disk = "--full-disk" in sys.argv and not IS_CONTROL
fleet = Fleet(1)
first = fleet.nodes[0]
disk = mount_tmpfs(fleet.directory / "disk", "8m")
first.data_directory = disk / "data"
members_file = first.data_directory / "members.json"
with fleet:
    wait_until(members_file.exists, 10, "the first server saves members.json")
    if has_full_disk:
        fill_file_system(disk)
    peer = fleet.add_node("n1", "syd")
    peer.start()
    wait_until(peer.is_ready, 20, "the peer joins")
    peer.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: first.get_route_ids("web"), 10, "the route arrives")
    if IS_CONTROL:
        wait_until(lambda: peer.ip in members_file.read_text(), 10, "members.json has the peer")
    elif has_full_disk:
        time.sleep(3)
    first.kill(signal.SIGTERM)
    (disk / "filler").unlink(missing_ok=True)
    first.simulate_reboot()
    fleet.cut_network([first])
    first.start()
    samples = sample_values(lambda: first.get_route_ids("web"), 12)
report_result(any(routes == [] for _, routes in samples), f"fresh routes by seconds since the start: {samples}")
