"""A bulk write of checked rows, even if it is deleted at once, keeps later instances unroutable for up to a minute.

Promise (P3, P5, docs/guarantees.md, docs/health.md): a row's first check runs at once, and a bulk write blocks no other
update.
Trigger: n0 writes 150,000 rows with a TCP check every hour, and deletes them again. Then it starts one healthy instance
with a check.
Expected: that instance is routed within 10 s.
Got: it is `unhealthy` ("no check has finished yet") for about 35 s, while the agent runs no check at all.
--control writes the same rows without a check.
"""

# case: fixed K55

import socket
import sys

from harness import Fleet, make_upsert, report_result, wait_until

ids = [f"vm-{index}" for index in range(150_000)]
fields = {} if "--control" in sys.argv else {"check": {"type": "tcp", "interval_seconds": 3600}}
with Fleet(2) as fleet, socket.create_server(("127.0.0.2", 9000)):
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert(key, "bulk", **fields) for key in ids])
    owner.commit_changes([{"op": "delete", "id": key} for key in ids])
    owner.commit_changes([make_upsert("web-1", "web", address="127.0.0.2:9000", check={"type": "tcp"})])
    delay_s = wait_until(lambda: peer.get_route_ids("web"), 70)
    report_result(delay_s > 10, f"the healthy instance was routed after {delay_s:.1f} s")
