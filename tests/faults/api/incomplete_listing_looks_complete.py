"""A listing that lacks a dead owner's rows looks complete.

Promise (docs/api.md, docs/cli.md): a listing names the owners that it leaves out, and `instances` then exits with 1.
Trigger: a node reboots while two owners are dead, of which one has a row.
Expected: exit status 1 and that owner's name, unless the filter excludes its row. Got: no row, and exit status 0.
--control only restarts the node's agent.
"""

# case: fixed K87

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node

with Fleet(5) as fleet:
    owner, empty_owner, other, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    owner.kill()
    empty_owner.kill()
    fleet.wait_for_all(lambda node: node.get_json("/v1/status")["dead_count"] == 2, 30)
    if not IS_CONTROL:
        observer.simulate_reboot()
    restart_node(observer)
    fleet.wait_for_equal_digests(30)
    wait_until(lambda: observer.get_route_ids("web") == [], 30, "the observer has caught up")

    listing = observer.run_cli("instances", "--json")
    is_reported = listing.returncode == 1 and f"the rows of {owner.name};" in listing.stderr
    is_complete = listing.returncode == 0 and "web-1" in listing.stdout
    other_status = observer.run_cli("instances", "--node", other.name).returncode
report_result(
    not (is_reported or is_complete) or other_status != 0,
    f"exit status {listing.returncode}, output {listing.stdout + listing.stderr!r}; of a live owner: {other_status}",
)
