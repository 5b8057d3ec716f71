"""A row from GET /v1/instances cannot be written back, since its read-only fields are unknown to PUT.

--control removes those fields first.
"""

# case: fixed

import sys

from harness import Fleet, make_upsert, report_result

with Fleet(1) as fleet:
    node = fleet.nodes[0]
    node.commit_changes([make_upsert("web-1", "web")])
    (row,) = (node.get_rows() or {}).values()
    if "--control" in sys.argv:
        row = {key: value for key, value in row.items() if key not in ("node", "region", "version", "routable")}
    status, body = node.send_request("PUT", "/v1/instances/web-1", {**row, "weight": 5})
    report_result(status != 200, f"PUT returned {status}: {body[:120]!r}")
