"""The runbook's rollback makes every unroutable `running` row a fresh route.

Promises: docs/guarantees.md (after a reboot, rows are unroutable), docs/concepts.md (no route for a drained or muted
owner or an expired lease), docs/runbook.md.
Trigger: one server is drained, one has rebooted, one has an expired lease, and one mutes another. The fleet then runs
the runbook's commands for the rollback to 0.1.0, or with --previous to 0.2.0.
Expected: the routes after the rollback are those before it, and the drain also covers a later row.
"""

from harness import Fleet, make_upsert, report_result
from operator_helpers import run_checked
from rollback_support import roll_back_fleet

with Fleet(3) as fleet:
    healthy_node, drained_node, rebooted_node = fleet.nodes
    healthy_node.commit_changes([make_upsert("healthy", "web"), make_upsert("expired", "web", ttl_seconds=5)])
    drained_node.commit_changes([make_upsert("drained", "web")])
    run_checked(drained_node, "drain")
    rebooted_node.commit_changes([make_upsert("rebooted", "web")])
    rebooted_node.simulate_reboot()
    rebooted_node.start()
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["healthy"], 40, "only the healthy instance is routed")
    rebooted_node.commit_changes([make_upsert("muted", "job")])
    run_checked(healthy_node, "mute", rebooted_node.name)

    roll_back_fleet(fleet)
    drained_node.commit_changes([make_upsert("drained-later", "web")])
    fleet.wait_for_all(lambda node: node.get_rows("id=drained-later"), 20, "all servers have the last write")
    fleet.wait_for_all(lambda node: node.get_route_ids("web"), 20, "the app is routed")
    routes = {node.name: sorted(node.get_route_ids("web")) for node in fleet.nodes}
    muted_routes = healthy_node.get_route_ids("job")
report_result(
    any(ids != ["healthy"] for ids in routes.values()) or muted_routes != [],
    f"fresh routes after the rollback: {routes}; of the muted server: {muted_routes}",
)
