"""After the agent has replaced its table, pick_next returns the failed route and leaves out a healthy one.

Promise (docs/guarantees.md, docs/route-table.md): pick_next leaves out the failed routes and takes the rest; a reader
follows restarts; a route stays valid however the table changes.

Trigger: a proxy holds a failed route while its agent restarts without the previous table. An exclusion identifies the
server by its index in the table that it came from, and the new table assigns other indexes.
Expected: with one server's web-1 excluded, picks give the other four, and an app whose only route is excluded gives
none.
Got: the excluded route itself, as a fresh answer, and never one of the healthy ones.
--control restarts the agent with its table kept.
"""

# case: fixed K74

import sys

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import Table

is_control = "--control" in sys.argv
with Fleet(1, regions=("nrt",)) as fleet:
    for index in range(1, 6):
        node = fleet.add_node(f"n{index}", "nrt")
        node.start([fleet.nodes[index - 1]])
        wait_until(node.is_ready, 30, f"{node.name} is ready")
    *owners, observer = fleet.nodes
    for node in owners:
        node.commit_changes([make_upsert("web-1", "web"), make_upsert(f"db-{node.name}", f"db-{node.name}")])
    table = Table(observer.table_path)
    wait_until(lambda: table.count_fresh_routes("web") == len(owners), 20, "all routes are visible")
    failed_routes = {app: table.list_routes(app)[1] for app in ["web", *(f"db-{node.name}" for node in owners)]}

    def list_wrong_answers() -> list[str]:
        wrong_answers = []
        for app, routes in failed_routes.items():
            for failed in routes:
                picks = [table.pick_route(app, random, [failed])[1] for random in range(300)]
                picked = sorted({route.get_name() for route in picks if route})
                expected = sorted(route.get_name() for route in routes if route is not failed)
                if picked != expected:
                    wrong_answers.append(f"{app} without {failed.get_name()}: expected {expected}, got {picked}")
        return wrong_answers

    assert not list_wrong_answers()
    observer.kill()
    if not is_control:
        observer.table_path.unlink()
    observer.start(owners[:1])
    wait_until(observer.is_ready, 30, "the restarted agent is ready")
    observer.commit_changes([make_upsert("marker", "marker")])
    wait_until(
        lambda: table.count_fresh_routes("marker") == 1 and table.count_fresh_routes("web") == len(owners),
        30,
        "the reader has the restarted agent's routes",
    )
    wrong_answers = list_wrong_answers()
    print("\n".join(wrong_answers))
    report_result(bool(wrong_answers), f"{len(wrong_answers)} of {2 * len(owners)} exclusions gave wrong picks")
