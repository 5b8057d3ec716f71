"""`zroute stop ""` stops an instance that the command does not name, and exits with 0.

Promises: docs/cli.md (an invalid argument exits with 2 and changes nothing), docs/api.md, docs/cli.md (an id has 1 to
63 characters), docs/guarantees.md.
Trigger: `zroute stop "$ID"` with an unset variable. --control passes another invalid id, "_".
Expected: exit status 2, and both instances stay routed.
Got: "Stopped 1 instance", and one of them is unrouted on every server.
"""

# case: fixed K110

from harness import IS_CONTROL, Fleet, make_upsert, report_result

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("db-1", "db")])
    result = owner.run_cli("stop", "_" if IS_CONTROL else "")
    fleet.wait_for_equal_digests(20)
    routes = {app: peer.get_route_ids(app) for app in ("web", "db")}
report_result(
    result.returncode != 2 or routes != {"web": ["web-1"], "db": ["db-1"]},
    f"exit status {result.returncode}, output {(result.stdout + result.stderr).strip()!r}, the peer's routes {routes}",
)
