"""`zroute wait VERSION` confirms a stop that no server has, after its owner has lost it with its disk.

Promise: docs/deployment.md (a wait "exits with 0 once the lookups of every server show the write").
Trigger: the owner acknowledges a stop during a cut, loses its disk, recovers, and takes other writes. --control keeps
the disk.
Expected: the wait for the stop's version fails.
Got: "Complete", while every server has a fresh route to the instance.
"""

# case: fixed K653

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked
from lifecycle import restart_node

with Fleet(3) as fleet:
    owner, peer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    run_checked(owner, "wait")
    fleet.cut_network([owner])
    version = owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    owner.kill()
    if not IS_CONTROL:
        replace_disk(owner, None)
    fleet.heal_network()
    restart_node(owner)
    owner.commit_changes([make_upsert("other-1", "other")])
    result = owner.run_cli("wait", str(version))
    routes = peer.get_route_ids("web")
report_result(
    result.returncode == 0 and bool(routes),
    f"exit status {result.returncode}: {(result.stdout + result.stderr).strip()} {peer.name} has the routes {routes}",
)
