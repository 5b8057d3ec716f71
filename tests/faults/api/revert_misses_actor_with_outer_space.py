"""A revert by the same actor name as the write's undoes nothing and succeeds, if that name ends with a space.

Promise: docs/api.md (History and revert): `before_actor` selects the version before that actor's first change.
Trigger: a stop and a revert both pass the name "release 42 ", as a shell variable with an empty suffix gives.
Expected: the instance is running again, or a command refuses the name.
Got: "Reverted 0 instances" and exit status 0. HTTP trims the write's header, and nothing trims `before_actor`.
--control passes "release 42".
"""

# case: fixed K1035

from harness import IS_CONTROL, Fleet, make_upsert, report_result

ACTOR = "release 42" if IS_CONTROL else "release 42 "

with Fleet(1) as fleet:
    node = fleet.nodes[0]
    node.commit_changes([make_upsert("web-1", "web")])
    node.run_cli("stop", "web-1", "--actor", ACTOR)
    result = node.run_cli("revert", "--before-actor", ACTOR, "--wait")
    route_ids = node.get_route_ids("web")
    report_result(
        result.returncode == 0 and route_ids != ["web-1"],
        f"exit status {result.returncode}, {result.stdout.splitlines()[:1]}; routes {route_ids}",
    )
