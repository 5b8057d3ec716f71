"""On a full disk, the lease of a crashed instance never expires, so every node keeps it as a fresh route.

Promise: docs/health.md, a lease ends the route when its writer stops; docs/guarantees.md, "A full or failing disk fails
only that server's writes"; docs/guarantees.md.
Trigger: the owner's disk is full, and one write of another row fails. Nothing renews the lease of 5 s.
Expected: a peer has no route after 25 s.
Got: a fresh route.
--control does not fill the disk.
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
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=5)])
    wait_until(lambda: peer.get_route_ids("web"), 4, "the route arrives")
    if not IS_CONTROL:
        fill_file_system(disk)
    changes = [make_upsert(f"job-{index}", "job", metadata={"token": os.urandom(480).hex()}) for index in range(20)]
    status = owner.send_request("POST", "/v1/transactions", {"changes": changes})[0]
    assert status == (200 if IS_CONTROL else 507), status
    has_expired = is_true_within(lambda: not peer.get_route_ids("web"), 25)
    report_result(
        not has_expired,
        f"the peer's fresh routes for an unrenewed lease of 5 s, after up to 25 s: {peer.get_route_ids('web')}",
    )
