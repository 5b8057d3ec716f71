"""A removal of over 1,024 writers drops the one that holds the rows and the drain, which servers of 0.4.0 then show.

Promise: docs/runbook.md (Dead server: the new server starts without those rows and their drain. Upgrade), and P8.
Trigger: one of four servers still runs 0.4.0. A server's first writer has a row and a drain, and 1,100 later ones
rewrite another row. It dies, is removed, and a new server takes its name. --control has 900 later writers.
Expected: all servers route the new server's instance, and list no old row.
Got: the server of 0.4.0 counts it as drained, gives fresh empty answers, and lists the old row.
Cause: `create_removal` now names all writers, and `Removal::join` drops the earliest, even if they hold something.
Release 0.4.0 does not hide unnamed writers. Earlier removals named only the two writers that matter.
"""

# case: open-strict K1284

import os
import signal
import time
from pathlib import Path

import harness
from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, get_cpu_seconds, get_states, is_dead, run_checked
from lifecycle import start_nodes
from workloads import send_changes

NEW_PROGRAM = harness.ZROUTE

with Fleet(4) as fleet:
    peer, _, old_peer, owner = fleet.nodes
    old_peer.kill(signal.SIGTERM)
    delete_state(old_peer)
    harness.ZROUTE = Path(os.environ["ZROUTE_0_4_0_BIN_DIR"]) / "zroute"
    start_nodes(old_peer)
    harness.ZROUTE = NEW_PROGRAM
    owner.commit_changes([make_upsert("old-1", "old")])
    run_checked(owner, "drain", "--wait")
    for index in range(900 if IS_CONTROL else 1100):
        changes = [make_upsert("job-1", "job", ("running", "stopped")[index % 2])]
        (owner.data_directory / "rows.log").unlink()
        assert send_changes(owner, changes)[0] == 507, "the write to the deleted log has not failed"
        owner.commit_changes(changes)
        time.sleep(0.01)
    fleet.wait_for_equal_digests(30)
    owner.simulate_reboot()
    wait_until(lambda: is_dead(peer, owner), 30, "the owner counts as dead")
    run_checked(peer, "member", "remove", owner.name)
    delete_state(owner)
    start_nodes(owner)
    owner.commit_changes([make_upsert("web-1", "web")])
    cpu_seconds = get_cpu_seconds(old_peer)
    time.sleep(15)
    print(f"{old_peer.name} has used {get_cpu_seconds(old_peer) - cpu_seconds:.2f} s of CPU time in 15 s")
    answers, old_rows = get_answers(fleet.nodes, "web"), {node.name: get_states(node, "old") for node in fleet.nodes}
    report_result(
        any(answer != ["web-1"] for answer in answers.values()) or any(old_rows.values()),
        f"routes: {answers}; old rows: {old_rows}",
    )
