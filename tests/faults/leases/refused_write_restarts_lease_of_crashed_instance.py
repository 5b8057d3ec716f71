"""On a full disk, a refused write of another row deletes health.json, so a crashed instance gets a whole lease again.

Promise (docs/health.md, Faults): if the table is lost, only the first restart after a renewal starts a lease again,
"and each further one loses up to a fifth of that process's time".
Trigger: the agent restarts, and a lease of 20 s that nobody renews reaches an age of 14 s. The disk is
full for 0.5 s, and a write of other rows, without leases, gets 507. The agent is killed, its table is deleted, and it starts
with free space.
--control leaves out the refused write.
Expected: the route ends at most 9 s after the start.
"""

# case: fixed K421

import os
import time

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import try_restart_node

TTL_S = 20

fleet = Fleet(3)
owner, observer = fleet.nodes[:2]
disk = mount_tmpfs(owner.table_path.with_suffix(".disk"), "4m")
owner.data_directory = disk / "data"
with fleet:
    owner.commit_changes([make_upsert("web-1", "web", ttl_seconds=TTL_S)])
    assert try_restart_node(owner)
    time.sleep(14)
    fill_file_system(disk)
    if not IS_CONTROL:
        # These rows exceed the free part of the log's last page.
        rows = [make_upsert(f"other-{index}", "other", metadata={"m": os.urandom(500).hex()}) for index in range(20)]
        assert owner.send_request("POST", "/v1/transactions", {"changes": rows})[0] == 507
    time.sleep(0.5)
    assert observer.get_route_ids("web") == ["web-1"]
    owner.kill()
    has_file = (owner.data_directory / "health.json").exists()
    (disk / "filler").unlink()
    owner.table_path.unlink()
    assert try_restart_node(owner)
    lifetime_s = wait_until(lambda: observer.get_route_ids("web") == [], TTL_S + 15, "the expiry")
report_result(
    lifetime_s > 14,
    f"a lease of {TTL_S} s with an age of 14.5 s ended {lifetime_s:.1f} s after the start; health.json exists: {has_file}",
)
