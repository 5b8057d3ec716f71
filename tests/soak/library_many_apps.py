"""Checks 300,000 apps, whose 32-bit hashes collide and whose templates exceed their maximum, through stops and a restart."""

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import NO_ROUTE, OK, Table

APP_COUNT = 300_000
with Fleet(4, regions=("nrt",)) as fleet:
    table = Table(fleet.nodes[0].table_path)

    def write_apps(indexes, state):
        for owner, node in enumerate(fleet.nodes):
            node.commit_changes(
                [
                    make_upsert(f"i{index}-{copy}", f"application-{index}", state)
                    for index in indexes
                    if index % 4 == owner
                    for copy in range(3)
                ]
            )
        fleet.wait_for_equal_digests(60)

    def count_wrong_answers(is_running):
        wrong_count = 0
        for index in range(APP_COUNT):
            status, routes = table.list_routes(f"application-{index}")
            expected = [f"i{index}-{copy}".encode() for copy in range(3 * is_running(index))]
            picked = table.pick_route(f"application-{index}", index)[1]
            wrong_count += (
                sorted(route.id for route in routes) != expected
                or status != (OK if expected else NO_ROUTE)
                or (picked.id not in expected if picked else bool(expected))
            )
        return wrong_count

    write_apps(range(APP_COUNT), "running")
    counts = [count_wrong_answers(lambda index: True)]
    fleet.nodes[0].kill()
    fleet.nodes[0].start()
    wait_until(fleet.nodes[0].is_ready, 60)
    write_apps(range(0, APP_COUNT, 3), "stopped")
    counts.append(count_wrong_answers(lambda index: index % 3 != 0))
    report_result(
        any(counts) or "without the previous" in fleet.nodes[0].log_path.read_text(), f"wrong answers: {counts}"
    )
