"""With a filter and a key, the start of one instance that the filter rejects moves many keys between unchanged
instances.

Promise (docs/selection.md): with over 256 routes in a region, a change moves up to twice the keys that go to or from
the changed instance (and between 256 and 1,024 routes a further 0.13%).

Trigger: an app has 1,100 instances of release v41 on n0 and n1, and one of v42 on each of n2 and n3. One more v41
starts on n2. Lookups are those of docs/selection.md: metadata.release=v42 with a key.
Expected: no v42 key moves, since none goes to the new instance. At most twice its unfiltered share of 0.09% is
accepted.
Got: about a quarter of the keys move from one unchanged v42 instance to the other.
--control has 200 instances of v41 instead of 1,100.
"""

# case: fixed K76

import sys

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import OK, Table

KEY_COUNT = 10_000
row_count = 100 if "--control" in sys.argv else 550
with Fleet(4, regions=("nrt",)) as fleet:
    for node in fleet.nodes[:2]:
        node.commit_changes(
            [make_upsert(f"web-{index}", "web", metadata={"release": "v41"}) for index in range(row_count)]
        )
    for node in fleet.nodes[2:]:
        node.commit_changes([make_upsert(f"canary-{node.name}", "web", metadata={"release": "v42"})])
    table, route_count = Table(fleet.nodes[0].table_path), 2 * row_count + 2

    def assign_keys() -> list[str]:
        picks = [
            table.pick_route("web", key=f"user-{index}", metadata={"release": "v42"}) for index in range(KEY_COUNT)
        ]
        assert all(status == OK for status, _ in picks)
        return [route.get_name() for _, route in picks]

    wait_until(lambda: table.count_fresh_routes("web") == route_count, 20, "all routes are visible")
    before = assign_keys()
    fleet.nodes[2].commit_changes([make_upsert("web-0", "web", metadata={"release": "v41"})])
    wait_until(lambda: table.count_fresh_routes("web") == route_count + 1, 20, "the new route is visible")
    moved_share = sum(old != new for old, new in zip(before, assign_keys())) / KEY_COUNT
    accepted_share = 2 / (route_count + 1) + 0.0013
    report_result(
        moved_share > 2 * accepted_share,
        f"{moved_share:.2%} of the keys moved between unchanged instances; the bound is {accepted_share:.2%}",
    )
