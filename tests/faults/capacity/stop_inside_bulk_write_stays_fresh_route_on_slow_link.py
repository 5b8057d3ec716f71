"""K102, reduced from seed 91035: a bulk write that also stops an instance crosses a link of 20 kB/s.

--control leaves out the bulk rows.
"""

# case: fixed timed K102

import os
import sys
import time

from harness import Fleet, make_upsert, report_result

with Fleet(3) as fleet:
    owner, observer = fleet.nodes[0], fleet.nodes[1]
    owner.commit_changes([make_upsert("a", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["a"], 10)
    fleet.drop_packets([owner, fleet.nodes[2]], [observer], "meta length > 600 limit rate over 20 kbytes/second")
    for batch_index in range(2):
        row_count = 0 if "--control" in sys.argv else 8000
        rows = [
            make_upsert(f"b{batch_index}-{i}", "bulk", metadata={"m": os.urandom(12).hex()}) for i in range(row_count)
        ]
        owner.commit_changes([*rows, make_upsert("a", "web", "stopped" if batch_index else "running")])
    start, age_s = time.monotonic(), 0.0
    while time.monotonic() - start < 45:
        status, body = observer.send_request("GET", "/v1/routes/web")
        if status == 200 and b"127.0.0.2:8080" in body:
            age_s = time.monotonic() - start
        time.sleep(0.1)
    report_result(age_s > 5, f"the stopped instance was a fresh route for {age_s:.1f} s")
