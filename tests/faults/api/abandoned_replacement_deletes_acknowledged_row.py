"""A timed-out PUT /v1/instances commits after the same client's later write, and deletes that acknowledged row.

Promise (P1, docs/guarantees.md): an acknowledged write is not lost, and a pause costs only time. The cause is that of
K57.
Trigger: while the agent is paused for 0.4 s, a sequential client replaces all rows, times out, closes its connection,
and then writes another row on a new one.
Expected: the acknowledged row exists. Got: it is deleted. --control leaves out the pause.
"""

# case: fixed K57

import contextlib
import sys
import threading
import time

from harness import Fleet, make_upsert, report_result

ROUND_COUNT = 15
ROW = {"id": "base", "app": "web", "address": "127.0.0.2:8080", "state": "running"}

with Fleet(1) as fleet:
    node, lost_count = fleet.nodes[0], 0
    assert node.send_request("PUT", "/v1/instances", {"instances": [ROW]})[0] == 200
    for index in range(ROUND_COUNT):
        if "--control" not in sys.argv:
            node.pause()
            threading.Timer(0.4, node.resume).start()
        with contextlib.suppress(TimeoutError):
            node.send_request("PUT", "/v1/instances", {"instances": [ROW]}, timeout_s=0.2)
        node.commit_changes([make_upsert(f"web-{index}", "web")])
        time.sleep(0.3)
        lost_count += (node.name, f"web-{index}") not in node.get_rows()
    report_result(lost_count > 0, f"{lost_count} of {ROUND_COUNT} acknowledged rows were deleted")
