"""In a large region, a pick with a key and an id filter depends on instances with other ids.

Promise (docs/selection.md): up to 256 admitted instances have the order that they would have alone.

Trigger: n1 and n2 each have an instance with the id "primary". n1 then starts 1,100 others.
Expected: for each key, the pick with id=primary stays the first of the earlier, unfiltered lookup with that key.
Got: the other one for about half of the keys.
--control starts 200 others.
"""

# case: fixed K76

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from library_client import Table

KEYS = [f"user-{index}" for index in range(200)]
row_count = 200 if IS_CONTROL else 1100
with Fleet(3, regions=("nrt",)) as fleet:
    for node in fleet.nodes[1:]:
        node.commit_changes([make_upsert("primary", "web")])
    table = Table(fleet.nodes[0].table_path)
    wait_until(lambda: table.count_fresh_routes("web") == 2, 20, "both routes are visible")
    expected = {key: table.list_routes("web", key=key)[1][0].node for key in KEYS}
    fleet.nodes[1].commit_changes([make_upsert(f"web-{index}", "web") for index in range(row_count)])
    wait_until(lambda: table.count_fresh_routes("web") == row_count + 2, 20, "all routes are visible")
    wrong_count = sum(table.pick_route("web", key=key, instance_id="primary")[1].node != expected[key] for key in KEYS)
    report_result(wrong_count > 0, f"{wrong_count} of 200 keys moved to the other instance")
