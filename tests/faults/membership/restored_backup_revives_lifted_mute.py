"""A restored data directory brings back a mute that was lifted, and every check of the runbook's "Lost disk" passes.

Promises: docs/guarantees.md (a node with an old disk catches up before it answers), P1, P8, docs/guarantees.md,
docs/runbook.md.
Trigger: a backup taken during a mute, an acknowledged `unmute`, then "Lost disk" from that backup. --control takes the
backup after the unmute.
Expected: the restored server routes to the healthy owner, or `status` warns, or `verify` fails.
Got: it gives a fresh empty answer for a running app for good; `status` has no warning, and `verify` prints
"Consistent".
--require-route accepts only the route, also after a later restart of all servers without their tables.
--restart-peers restarts the other servers while the restored one is down.
"""

# case: fixed K3
# case: fixed K3 -- --require-route
# case: fixed K3 -- --require-route --restart-peers

import sys

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result
from inspection import run_checked
from polling import is_true_within

with Fleet(3) as fleet:
    owner, restored, third = fleet.nodes
    restored.commit_changes([make_upsert("db-1", "db")])
    run_checked(restored, "mute", owner.name)
    backup = create_backup(restored)
    run_checked(restored, "unmute", owner.name)
    if IS_CONTROL:
        backup = create_backup(restored)
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)

    replace_disk(restored, backup)
    if "--restart-peers" in sys.argv:
        for step in (Node.kill, Node.start):
            step(owner)
            step(third)
    restored.start()
    run_checked(restored, "status", "--wait", "60")
    run_checked(
        restored, "apply", "--replace", "-", input=run_checked(restored, "instances", "--node", restored.name, "--json")
    )
    verify = restored.run_cli("verify")
    is_routed = is_true_within(lambda: restored.get_route_ids("web") == ["web-1"], 15)
    if is_routed and "--require-route" in sys.argv:
        for node in fleet.nodes:
            node.kill()
            node.table_path.unlink()
        for node in fleet.nodes:
            node.start()
        fleet.wait_for_all(Node.is_ready, 40, "all nodes are ready")
        is_routed = is_true_within(lambda: restored.get_route_ids("web") == ["web-1"], 15)
    routes = restored.get_route_ids("web")
    warnings = [warning for warning in restored.get_json("/v1/status")["warnings"] if "mute" in warning.lower()]
report_result(
    not is_routed and ("--require-route" in sys.argv or (not warnings and verify.returncode == 0)),
    f"fresh routes {routes}, warnings {warnings}, verify exits with {verify.returncode}: {verify.stdout.strip()}",
)
