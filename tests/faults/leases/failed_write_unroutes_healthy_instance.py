"""A write that the disk fails leaves its `no check has finished yet` on the unchanged, healthy row, which loses its
route.

Promise: docs/api.md (a write is applied whole or not at all), docs/guarantees.md (a failing disk fails only writes),
docs/guarantees.md, docs/health.md (unhealthy only after two failed attempts), docs/guarantees.md (the empty answer is
fresh). Each fsync fails with EIO after 300 ms. The owner has a leased row, and a checked row whose check always passes,
in 1.5 s. A write that moves the checked row to another app gets 507.
Expected: the row stays as it was. Got: it stays in its app, but is `unhealthy` on every server until a new check
passes.
--control: the failed write changes the weight.
"""

# case: fixed K54

import subprocess
import sys
import time

from api_helpers import Instance
from harness import Fleet, make_upsert, report_result

with Fleet(2) as fleet:
    (owner, peer), instance = fleet.nodes, Instance("127.0.0.2", 9000)
    instance.delay_s = 1.5
    row = make_upsert(
        "web-1", "web", address=instance.address, check={"type": "http", "path": "/", "interval_seconds": 10}
    )
    owner.commit_changes([row, make_upsert("leased", "other", ttl_seconds=3600)])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10, "the route")
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            "inject=fsync,fdatasync:error=EIO:delay_enter=300ms",
            "-p",
            str(owner.process.pid),
        ]
    )
    time.sleep(1)
    change = {**row, "weight": 1} if "--control" in sys.argv else {**row, "app": "renamed"}
    assert owner.send_request("POST", "/v1/transactions", {"changes": [change]})[0] == 507
    deadline, reason = time.monotonic() + 5, None
    while not reason and time.monotonic() < deadline:
        if peer.get_route_ids("web") == []:
            explanation = peer.get_json("/v1/explain/web-1")["instances"][0]
            reason = explanation["row"]["app"] == "web" and explanation["reason"]
        time.sleep(0.005)
    tracer.kill()
report_result(
    bool(reason), f"after the 507 the peer gave a fresh empty answer: {reason}" if reason else "the route stayed"
)
