"""The first check of a new row waits 250 us for every checked row written before it, even after those are deleted.

Promise: docs/health.md (the first check runs at once), P3 (a change is routed within 2 s, everywhere within 10 s).
100,000 rows with an hourly check are written and deleted again. Then one healthy instance with a 1 s check is written.
Expected: it is routed within 2 s. Got: it is `unhealthy`, and unchecked, for about 24 s on an idle agent with one row.
--control: the 100,000 rows have no check.
"""

# case: fixed K55

import sys

from api_helpers import Instance
from harness import Fleet, make_upsert, report_result, wait_until

fields = {} if "--control" in sys.argv else {"check": {"type": "tcp", "interval_seconds": 3600}}
with Fleet(1) as fleet:
    node, instance = fleet.nodes[0], Instance("127.0.0.2", 9000)
    node.commit_changes([make_upsert(f"bulk-{index}", "bulk", **fields) for index in range(100_000)])
    assert node.send_request("PUT", "/v1/instances", {"instances": []})[0] == 200
    node.commit_changes([make_upsert("web-1", "web", address=instance.address, check={"type": "tcp"})])
    delay_s = wait_until(lambda: node.get_route_ids("web") == ["web-1"], 60, "the route")
    row_count = node.get_json("/v1/status")["row_count"]
report_result(
    delay_s > 5, f"the healthy instance was routed {delay_s:.1f} s after its write, on an agent with {row_count} row"
)
