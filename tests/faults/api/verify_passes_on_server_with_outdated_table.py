"""`zroute verify` prints "Consistent: tables agree" on a server whose own table lacks an owner's rows.

Promises: docs/cli.md (exit status 1 if not consistent), docs/cli.md, docs/runbook.md (the "Bad update" procedure is
checked by verify).
Trigger: that procedure with the `unmute` missed on one server, where verify then runs. --control runs verify on the
owner.
Expected: exit status 1, since the digests and row counts that the servers report to verify differ on an idle fleet.
Got: exit status 0, and "agrees" for every server.
"""

# case: fixed K3

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

with Fleet(3) as fleet:
    owner, missed, other = fleet.nodes
    owner.commit_changes([make_upsert("wrong", "web")])
    fleet.wait_for_equal_digests(20)
    for node in (missed, other):
        run_checked(node, "mute", owner.name)
    run_checked(owner, "delete", "wrong")
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("web-2", "web")])
    run_checked(other, "unmute", owner.name)
    time.sleep(3)
    verify = (owner if IS_CONTROL else missed).run_cli("verify", "--all")
    digests = {node.get_json("/v1/status")["digest"] for node in fleet.nodes}
report_result(
    len(digests) > 1 and verify.returncode == 0,
    f"{len(digests)} distinct digests; verify exits with {verify.returncode}:\n{verify.stdout}",
)
