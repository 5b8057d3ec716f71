"""A row that both hosts of one name have written as running, and that neither has deleted, is deleted at the heal.

Promises: P1; docs/guarantees.md (K18: "the later write by their clocks wins"); docs/api.md (`PUT /v1/instances`).
Trigger: a cut-off server is replaced, and the replacement writes web-1 again. The original's orchestrator then repeats
its `apply --replace`, which lists web-1 unchanged. The cut heals, and the replacement exits.
Expected: web-1 has a row. Got: it has none on any node, while web-2 of the same file is routed.
--control applies the same file without --replace.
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
    replacement.commit_changes(rows[:1])
    time.sleep(1.5)
    run_checked(original, "apply", *([] if IS_CONTROL else ["--replace"]), "-", input=json.dumps(rows))
    fleet.heal_network()
    wait_until(lambda: not replacement.is_running(), 30, "the replacement exits")
    time.sleep(8)
    listings = [{key[1]: row["routable"] for key, row in node.get_rows().items()} for node in [original, *peers]]
    report_result(
        any(not listing.get("web-1") for listing in listings),
        f"each node's rows and whether they are routable: {listings}; verify exits with "
        f"{original.run_cli('verify').returncode}",
    )
