"""A refused write makes a successor delete its predecessor's rows, although that frees no space which the write can use.

Promise: docs/runbook.md (Dead server: a removed server that returns with its disk joins again with all its rows), P1,
and P5 (a rejected update changes nothing).
Trigger: a server with 3 rows is removed, and starts once with an empty data directory. It refuses one write of 2,000
rows, which exceeds `max-table-rows` by itself. It then starts with its original disk. With --peer, a peer refuses that
write. --control omits the write.
Expected: it has its 3 rows.
Got: they are deleted on every server and from its own disk.
Cause: zroute-proto/src/writer/plan.rs calls `expire_hidden_rows` for every `OverQuota`, and `record_shortage` asks all
owners to, without checking that the write would then fit. The deletes supersede the original rows.
"""

# case: fixed K1281
# case: fixed K1281 -- --peer

import signal
import sys
import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, is_dead, run_checked
from lifecycle import start_nodes
from workloads import make_bulk_upserts, send_changes

with Fleet(3, extra_arguments=["--max-table-rows=1000"]) as fleet:
    owner, peer, _ = fleet.nodes
    owner.commit_changes([make_upsert(f"web-{index}", "web") for index in range(3)])
    run_checked(owner, "wait")
    owner.simulate_reboot()
    original_directory = owner.data_directory.rename(fleet.directory / "original")
    wait_until(lambda: is_dead(peer, owner), 30, "the owner counts as dead")
    run_checked(peer, "member", "remove", owner.name)
    start_nodes(owner)
    if not IS_CONTROL:
        status, body = send_changes(peer if "--peer" in sys.argv else owner, make_bulk_upserts(2000))
        assert status == 507, f"status {status}: {body}"
    time.sleep(3)
    owner.kill(signal.SIGTERM)
    owner.simulate_reboot()
    delete_state(owner)
    original_directory.rename(owner.data_directory)
    start_nodes(owner)
    time.sleep(5)
    states = {node.name: get_states(node, "web") for node in fleet.nodes}
    report_result(any(len(rows) != 3 for rows in states.values()), f"rows: {states}")
