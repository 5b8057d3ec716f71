"""A revert by actor reports success, although a gap in the history hides that actor's changes.

Promise: docs/api.md (Errors): a revert across a gap gets 409 `history_too_short`; docs/runbook.md (Bad release).
Trigger: an actor deletes two of three rows. The host then loses power, and with it the unsynced end of `history.log`.
Expected: `zroute revert --before-actor` restores the rows or fails.
Got: it exits with 0, and the rows stay deleted.
--partial lets the actor delete the third row after the start and another client's write. Only that row is restored.
--control keeps the history.
"""

# case: fixed K840
# case: fixed K840 -- --partial

import os
import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked
from lifecycle import restart_node

with Fleet(1) as fleet:
    [owner] = fleet.nodes
    owner.commit_changes([make_upsert(f"web-{index}", "web") for index in range(3)])
    history_path = owner.data_directory / "history.log"
    history_size = history_path.stat().st_size
    run_checked(owner, "delete", "web-0", "web-1", "--actor", "release")
    owner.simulate_reboot()
    if not IS_CONTROL:
        os.truncate(history_path, history_size)
    restart_node(owner)
    if "--partial" in sys.argv:
        owner.commit_changes([make_upsert("job-1", "job")])
        run_checked(owner, "delete", "web-2", "--actor", "release")
    result = owner.run_cli("revert", "--before-actor", "release")
    rows = owner.get_rows("app=web")
    report_result(
        result.returncode == 0 and len(rows) != 3,
        f"exit status {result.returncode}, {result.stdout + result.stderr!r}, rows {sorted(rows)}",
    )
