"""On a full disk, the first expiry keeps all later leases from expiring, although no client writes. A variant of K50.

Promises: docs/guarantees.md, docs/health.md (a full disk fails only that server's writes), docs/guarantees.md.
Trigger: the owner's disk fills. Leases of 2 s expire, and their verdicts cannot be logged. --control does not fill the
disk.
Expected: another lease, of 6 s, expires too.
Got: its instance is a fresh route on the peer after 15 s.
"""

# case: fixed K50

import os

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

fleet = Fleet(2)
owner, peer = fleet.nodes
disk = mount_tmpfs(fleet.directory / "disk", "8m")
owner.data_directory = disk / "data"
with fleet:
    # The verdicts of these rows exceed the free space in the log's last page.
    jobs = [
        make_upsert(f"job-{index}", "job", ttl_seconds=2, metadata={"token": os.urandom(400).hex()})
        for index in range(20)
    ]
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=6), *jobs])
    if not IS_CONTROL:
        fill_file_system(disk)
    wait_until(lambda: peer.get_route_ids("web"), 4, "the route arrives")
    has_expired = is_true_within(lambda: peer.get_route_ids("web") == [], 15)
    routes = {app: peer.get_route_ids(app) for app in ("job", "web")}
report_result(not has_expired, f"the peer's fresh routes after up to 15 s: {routes}")
