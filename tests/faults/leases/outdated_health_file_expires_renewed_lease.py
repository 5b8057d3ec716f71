"""After a start without a table, health.json gives a lease the age that it had before its last renewals.

Promise: H7; docs/health.md (a 507 renews a lease; if the table is lost, the first restart after a renewal starts it again).
Trigger: the agent restarts, and a lease of 12 s reaches an age of 9 s. The disk is full for 2 s, during which the renewals
get 507. The agent is killed, its table is deleted, and it starts with free space.
--control keeps the table.
Expected: the route lasts for about 12 s after the start.
"""

# case: fixed K421

import os
import time

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import try_restart_node

TTL_S = 12

fleet = Fleet(3)
owner, observer = fleet.nodes[:2]
disk = mount_tmpfs(owner.table_path.with_suffix(".disk"), "4m")
owner.data_directory = disk / "data"
with fleet:
    changes = [make_upsert("web-1", "web", ttl_seconds=TTL_S)]
    owner.commit_changes(changes)
    assert try_restart_node(owner)
    time.sleep(8.7)
    fill_file_system(disk)
    # These rows exceed the free part of the log's last page.
    padding = [make_upsert(f"other-{index}", "other", metadata={"m": os.urandom(500).hex()}) for index in range(20)]
    assert owner.send_request("POST", "/v1/transactions", {"changes": padding})[0] == 507
    time.sleep(0.3)
    for _ in range(4):
        # The agent may have freed a page.
        fill_file_system(disk)
        assert owner.send_request("POST", "/v1/transactions", {"changes": changes})[0] == 507
        time.sleep(0.5)
    assert observer.get_route_ids("web") == ["web-1"]
    owner.kill()
    (disk / "filler").unlink()
    if not IS_CONTROL:
        owner.table_path.unlink()
    assert try_restart_node(owner)
    lifetime_s = wait_until(lambda: observer.get_route_ids("web") == [], TTL_S + 5, "the expiry")
report_result(
    lifetime_s < TTL_S - 3,
    f"a lease of {TTL_S} s, renewed 0.5 s before the kill, ended {lifetime_s:.1f} s after the start",
)
