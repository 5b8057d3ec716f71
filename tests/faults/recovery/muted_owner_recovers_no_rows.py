"""Peers that have muted an owner tell it that they hold none of its rows, so it turns ready without recovering them.

Promises: P1 (after an old or empty disk the owner recovers what its peers hold), P6, docs/guarantees.md,
docs/protocol.md, docs/runbook.md, docs/storage.md.
Trigger: the runbook's "Bad update" step 2 (the owner's agent does not answer, so it is muted on every other server),
then "Lost disk" for that owner, from a backup or, with --empty-disk, from nothing. --control leaves out the mutes.
Expected: the ready owner has the rows that its connected peers hold, and the procedure keeps them.
Got: it is ready and fresh with the backup's rows and no warning, and routes to a stopped instance. The procedure's
`apply --replace` then deletes the acknowledged rows for good, in the whole fleet.
"""

# case: fixed K2
# case: fixed K2 -- --empty-disk

import sys
import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked
from polling import is_true_within

with Fleet(4) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("old", "web")])
    backup = None if "--empty-disk" in sys.argv else create_backup(owner)
    owner.commit_changes([make_upsert("old", "web", "stopped"), make_upsert("new", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["new"], 20)

    replace_disk(owner, backup)
    for peer in [] if IS_CONTROL else peers:
        run_checked(peer, "mute", owner.name)
    owner.start()
    first_routes = None
    if owner.run_cli("status", "--wait", "30").returncode == 0:
        time.sleep(5)
        first_routes = owner.get_route_ids("web")
        listing = run_checked(owner, "instances", "--node", owner.name, "--json")
        run_checked(owner, "apply", "--replace", "-", input=listing or "[]")
    for peer in peers:
        run_checked(peer, "unmute", owner.name)

    has_recovered = is_true_within(lambda: all(node.get_route_ids("web") == ["new"] for node in fleet.nodes), 20)
    final_routes = {node.name: node.get_route_ids("web") for node in fleet.nodes}
    verify_status = owner.run_cli("verify").returncode
report_result(
    first_routes not in (None, ["new"]) or not has_recovered,
    f"expected ['new']; the ready owner's fresh routes: {first_routes}; after the procedure and the unmutes: "
    f"{final_routes}; verify exits with {verify_status}",
)
