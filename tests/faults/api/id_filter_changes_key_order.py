"""In a large region, a pick with a key and an id filter does not return the first admitted instance in the key's order.

Promise (docs/guarantees.md, docs/selection.md): with a key, a pick returns the first admitted instance in the key's
order, which depends only on the key and on the routes' app, node, id and weight.

Trigger: n0 has 1,100 instances, and n1 and n2 each have one with the id "primary".
Expected: for each key, the pick with id=primary is the first "primary" in the unfiltered lookup with that key.
Got: the other one for about half of the keys.
--control has 200 instances on n0.
"""

# case: fixed K76

import sys

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import Table

row_count = 200 if "--control" in sys.argv else 1100
with Fleet(3, regions=("nrt",)) as fleet:
    fleet.nodes[0].commit_changes([make_upsert(f"web-{index}", "web") for index in range(row_count)])
    for node in fleet.nodes[1:]:
        node.commit_changes([make_upsert("primary", "web")])
    table, wrong_count = Table(fleet.nodes[0].table_path), 0
    wait_until(lambda: table.count_fresh_routes("web") == row_count + 2, 20, "all routes are visible")
    for key in (f"user-{index}" for index in range(200)):
        expected = next(route for route in table.list_routes("web", key=key)[1] if route.id == b"primary")
        wrong_count += table.pick_route("web", key=key, instance_id="primary")[1].node != expected.node
    report_result(wrong_count > 0, f"{wrong_count} of 200 keys got another instance than the first in their order")
