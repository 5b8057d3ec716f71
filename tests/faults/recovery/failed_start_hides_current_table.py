"""A start that fails at another `table-path` makes the untouched, current table count as outdated.

Promise: docs/guarantees.md (a restarted agent continues from its previous table, so it remembers every row).
Trigger: three of five servers are dead. A survivor's start fails since its new `table-path` has no space, and the
operator reverts the setting. --control omits the failed start.
Expected: it routes its own instance and lists the dead servers' rows, as before.
Got: its listings lack the rows of all dead servers, which its peer still lists.
Cause: `wait_for_moved_table` (zroute/src/agent/table_location.rs) stores the location before `open_table` has succeeded,
and the next start takes that as proof of a later process.
"""

# case: fixed K1285

import signal
import time
from pathlib import Path

from disks import mount_tmpfs
from harness import IS_CONTROL, Fleet, report_result, wait_until
from inspection import get_answers, get_states, is_dead
from lifecycle import wait_for_writes
from workloads import write_canaries

with Fleet(5) as fleet:
    owner, peer, *dead_peers = fleet.nodes
    write_canaries(fleet)
    for node in dead_peers:
        node.kill()
    wait_until(lambda: all(is_dead(owner, node) for node in dead_peers), 30, "the killed peers count as dead")
    owner.kill(signal.SIGTERM)
    if not IS_CONTROL:
        table_path = owner.table_path
        owner.table_path = mount_tmpfs(Path("/dev/shm/small"), "4k") / "routes.table"
        owner.start()
        assert owner.process.wait(30) == 1, "the start has not failed"
        owner.table_path = table_path
    owner.start()
    wait_for_writes(owner)
    time.sleep(20)
    answers, dead_rows = get_answers([owner, peer], "canary-n0"), get_states(owner, "canary-n4")
    report_result(
        any(answer != ["canary"] for answer in answers.values()) or not dead_rows,
        f"routes to its instance: {answers}; its listing of a dead server: {dead_rows}",
    )
