"""An undrain from an abandoned upgrade lifts a later drain of 0.3.0, once the fleet has been upgraded again.

Promises: docs/runbook.md (Upgrade from 0.3.0 or earlier): "The restart keeps every row, version, drain and mute";
docs/guarantees.md (Conflicts): "a drain holds against an undrain".
Trigger: a fleet of 0.3.0 (ZROUTE_0_3_0_BIN_DIR) is upgraded, and a server is drained and undrained. While one of three
servers is down, the others return to 0.3.0 as the runbook says. The server is drained there, and the two are upgraded
again. The absent server then starts. --control omits the drain and undrain of the first upgrade.
Expected: the server stays drained.
Got: it is undrained everywhere without any command, and its instance is a fresh route.
Cause: crates/zroute-proto/src/identity/history.rs:618 reads the drain of an earlier release only if no setting has been
written, whether or not that write followed it. K1054 has the same missing dot.
"""

# case: fixed K1152

import os
import signal
from pathlib import Path

import harness
from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, run_checked
from lifecycle import start_nodes
from polling import is_true_within

new_program, old_program = harness.ZROUTE, Path(os.environ["ZROUTE_0_3_0_BIN_DIR"]) / "zroute"


def upgrade_nodes(nodes):
    for node in nodes:
        node.kill(signal.SIGTERM)
    harness.ZROUTE = new_program
    start_nodes(*nodes)


harness.ZROUTE = old_program
with Fleet(3) as fleet:
    owner, peer, absent_peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    backups = {node: create_backup(node) for node in (owner, peer)}
    upgrade_nodes(fleet.nodes)
    if not IS_CONTROL:
        run_checked(owner, "drain", "--wait")
        run_checked(owner, "undrain", "--wait")
    absent_peer.kill()
    for node, backup in backups.items():
        replace_disk(node, backup)
    harness.ZROUTE = old_program
    start_nodes(owner, peer)
    assert owner.send_request("PUT", "/v1/drain")[0] == 200
    owner.commit_changes([make_upsert("web-2", "web")])
    upgrade_nodes([owner, peer])
    assert owner.get_json("/v1/status")["drained"], "the second upgrade has lost the drain"
    start_nodes(absent_peer)
    is_undrained = is_true_within(lambda: not owner.get_json("/v1/status")["drained"], 15)
    fleet.wait_for_equal_digests(20)
    report_result(is_undrained, f"drained is {not is_undrained}, and the answers are {get_answers(fleet.nodes, 'web')}")
