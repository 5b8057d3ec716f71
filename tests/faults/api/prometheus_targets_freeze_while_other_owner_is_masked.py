"""One masked owner makes Prometheus discovery fail for all targets, also with a filter for another node.

Promise: docs/api.md (the endpoint lists routable instances); P5, docs/guarantees.md (one bad update blocks no other).
Trigger: n0 masks n1, whose rows exceed n0's budget. Prometheus asks n0 for `node=n0`.
Expected: 200 with n0's row. Got: 503 for as long as the mask lasts, so Prometheus keeps stopped targets and finds no
new ones.
--control leaves the mask out.
"""

# case: fixed K59

import sys
import time

from harness import Fleet, make_upsert, report_result

fleet = Fleet(2)
observer, other = fleet.nodes
observer.extra_arguments += ["--max-table-rows", "1000"]
with fleet:
    observer.commit_changes([make_upsert("web-1", "web")])
    other.commit_changes([make_upsert(f"job-{index}", "job") for index in range(10 if sys.argv[1:] else 5000)])
    time.sleep(5)
    status, body = observer.send_request("GET", "/v1/prometheus/targets?node=n0")
    report_result(status != 200, f"the targets of n0 got {status} {body[:120]!r}")
