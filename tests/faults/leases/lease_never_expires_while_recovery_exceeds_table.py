"""While an owner's recovered rows exceed its table, none of its leases ends, and all peers route to the dead instance.

Promise: docs/health.md (a lease ends the route when the row is not written for `ttl_seconds`; after a lost disk, leases
come back from peers with the rows).
Trigger: the owner restarts with an empty disk and a tmpfs that is too small for its rows. It becomes ready, no write is
pending, and nobody renews a lease of 5 s.
Expected: the peer stops routing the instance within 25 s.
--control keeps the size of the tmpfs.
"""

# case: fixed K50

import subprocess

from disks import lose_disk_and_table, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import is_true_within
from workloads import make_bulk_upserts

fleet = Fleet(2)
owner, peer = fleet.nodes
table_directory = mount_tmpfs(fleet.directory / "table", "16m")
owner.table_path = table_directory / "table"
with fleet:
    owner.commit_changes([*make_bulk_upserts(3000, 400), make_upsert("web-1", "web", ttl_seconds=5)])
    fleet.wait_for_equal_digests(4)
    lose_disk_and_table(owner)
    if not IS_CONTROL:
        subprocess.run(["mount", "-o", "remount,size=2m", table_directory], check=True)
    restart_node(owner)
    is_true_within(lambda: peer.get_route_ids("web") == [], 25)
    routes = peer.get_route_ids("web")
report_result(routes == ["web-1"], f"the peer's fresh routes up to 25 s after the owner was ready: {routes}")
