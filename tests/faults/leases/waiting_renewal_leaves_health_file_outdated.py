"""A renewal that waits for the disk does not update health.json, so a start without a table ends the renewed lease early.

Promise (docs/health.md): a write counts from its arrival and keeps renewing while its client waits; if the table is lost,
the first restart after a renewal starts the lease again.
Trigger: the agent restarts, and a lease of 20 s reaches an age of over 12 s. The log stalls, and the client waits 1.5 s for
the reply to its renewal. The agent is killed, its table is deleted, and it starts with a working disk.
--control keeps the table.
Expected: the route lasts for about 20 s after the start.
"""

# case: fixed K421

import contextlib
import threading
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from lifecycle import try_restart_node

TTL_S = 20
CHANGES = [make_upsert("web-1", "web", ttl_seconds=TTL_S)]


def renew_lease():
    with contextlib.suppress(*REQUEST_ERRORS):
        owner.send_request("POST", "/v1/transactions", {"changes": CHANGES})


fleet = Fleet(3)
owner, observer = fleet.nodes[:2]
stall_path = fleet.directory / "stall"
owner.extra_arguments = ["--disk-stall-file", stall_path]
with fleet:
    owner.commit_changes(CHANGES)
    assert try_restart_node(owner)
    time.sleep(12)
    # The next periodic save is then over 3 s away.
    health_path = owner.data_directory / "health.json"
    saved_time_ns = health_path.stat().st_mtime_ns
    wait_until(lambda: health_path.stat().st_mtime_ns != saved_time_ns, 6, "a periodic save")
    stall_path.touch()
    client = threading.Thread(target=renew_lease, daemon=True)
    client.start()
    time.sleep(1.5)
    assert client.is_alive() and observer.get_route_ids("web") == ["web-1"]
    owner.kill()
    stall_path.unlink(missing_ok=True)
    if not IS_CONTROL:
        owner.table_path.unlink()
    assert try_restart_node(owner)
    lifetime_s = wait_until(lambda: observer.get_route_ids("web") == [], TTL_S + 15, "the expiry")
report_result(
    lifetime_s < TTL_S - 6,
    f"a lease of {TTL_S} s, renewed until the kill, ended {lifetime_s:.1f} s after the start",
)
