"""The first server, restored from a backup of its first day, founds a cluster of its own although `bootstrap` is off.

Promises: docs/guarantees.md (an empty answer is fresh only if no instance runs), docs/guarantees.md, docs/runbook.md
and deployment.md step 3 (without `bootstrap`, a later start joins the fleet instead of founding another).
Trigger: the backup was taken before the other servers joined, and its `join` addresses are out of reach for over 3 s at
the start. --control takes the backup after they have joined.
Expected: not ready or stale, as in the control, until it reaches the fleet.
Got: after 3 s it is ready and fresh with an empty table; `status` and `verify` exit with 0.
"""

# case: fixed K14

import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

with Fleet(1) as fleet:
    first = fleet.nodes[0]
    time.sleep(2)
    backup = create_backup(first)
    others = [fleet.add_node("n1", "syd"), fleet.add_node("n2", "iad")]
    for node in others:
        node.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 30)
    others[0].commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)
    time.sleep(3)
    if IS_CONTROL:
        backup = create_backup(first)

    replace_disk(first, backup)
    fleet.cut_network([first])
    first.start(fleet.nodes)
    wait_until(lambda: first.get_json("/v1/status"), 20)
    empty_count, deadline = 0, time.monotonic() + 15
    while time.monotonic() < deadline:
        empty_count += first.get_route_ids("web") == []
        time.sleep(0.1)
    statuses = {command: first.run_cli(command).returncode for command in ("status", "verify")}
report_result(empty_count > 0, f"{empty_count} fresh empty answers for a running app in 15 s; exit statuses {statuses}")
