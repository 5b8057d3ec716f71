"""A server that lost power before a rollback cannot follow the runbook when it returns.

Promise: docs/runbook.md (Rollback): "A server that is down runs it when it returns"; P1.
Trigger: a power loss during an unacknowledged write leaves zeros at the end of a server's log. The others roll back to
0.1.0, or with --previous to 0.2.0. The server boots with this release, runs for 30 s, and then follows step 3.
Expected: `downgrade-log` converts the log and keeps the original, and the server lists its acknowledged row.
--control leaves the log intact.
"""

import harness
from harness import BIN_DIRECTORY, Fleet, make_upsert, report_result, wait_until
from operator_helpers import IS_CONTROL, becomes_true
from rollback_support import roll_back_fleet, run_server_commands

with Fleet(3) as fleet:
    down_node = fleet.nodes[2]
    down_node.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    down_node.simulate_reboot()
    if not IS_CONTROL:
        with open(down_node.data_directory / "rows.log", "ab") as log:
            log.write(bytes(120))
    roll_back_fleet(fleet, fleet.nodes[:2])

    harness.ZROUTE = BIN_DIRECTORY / "zroute"
    down_node.start()
    is_ready = becomes_true(down_node.is_ready, 30)
    print(f"on this release: ready {is_ready}, warnings {down_node.get_json('/v1/status')['warnings']}")
    run_server_commands([down_node])
    wait_until(down_node.is_ready, 20)
    rows = list(down_node.get_rows())
    is_original_kept = IS_CONTROL or any(down_node.data_directory.glob("rows.log.corrupt-*"))
report_result(
    (down_node.name, "web-1") not in rows or not is_original_kept,
    f"rows after the rollback: {rows}; original log kept: {is_original_kept}",
)
