"""A row that the later `apply --replace` lists as running is deleted at the heal by the other host's earlier delete.

Promises: P1; docs/guarantees.md (K18: "the later write by their clocks wins"); crates/zroute-proto/README.md (a
replacement of all rows "supersedes all earlier writes of another history").
Trigger: a cut-off server is replaced, and the replacement deletes web-1. The original then repeats its `apply --replace`,
which lists web-1 unchanged. The cut heals, and the replacement exits.
Expected: web-1 has a row. Got: it has none on any node.
--control lists web-1 with another weight.
"""

# case: fixed K460

import json
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked
from lifecycle import move_to_new_host

with Fleet(4) as fleet:
    original, *peers = fleet.nodes
    rows = [make_upsert("web-1", "web"), make_upsert("web-2", "web")]
    run_checked(original, "apply", "--replace", "-", input=json.dumps(rows))
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    fleet.cut_network([original])
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 20, "the original counts as dead")
    replacement.start(peers)
    run_checked(replacement, "status", "--wait", "60")
    replacement.commit_changes([{"op": "delete", "id": "web-1"}])
    time.sleep(1.5)
    if IS_CONTROL:
        rows[0]["weight"] = 7
    run_checked(original, "apply", "--replace", "-", input=json.dumps(rows))
    fleet.heal_network()
    wait_until(lambda: not replacement.is_running(), 30, "the replacement exits")
    time.sleep(8)
    listings = [{key[1]: row["routable"] for key, row in node.get_rows().items()} for node in [original, *peers]]
    report_result(
        any("web-1" not in listing for listing in listings),
        f"each node's rows and whether they are routable: {listings}; verify exits with "
        f"{original.run_cli('verify').returncode}",
    )
