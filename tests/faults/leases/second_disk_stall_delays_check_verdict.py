"""After one long disk stall, a verdict waits twice that stall's length for the next log write.

Promise: docs/health.md (on a stalled disk a verdict takes effect after 250 ms, or about 1 s if the row's own write
waits). Each fsync of the owner takes 12 s. A client sends one write that changes the weight of a checked row. The agent
abandons that log write after 1 s and repeats it once the disk has answered. The instance crashes during the repetition.
Expected: unrouted within about 3 s (interval, confirmation, 1 s). Got: routed on every server for over 20 s.
--control: the instance crashes during the first log write.
"""

# case: fixed K51

import subprocess
import sys
import threading
import time

from api_helpers import Instance
from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result

STALL_S = 12


def send_write(change):
    try:
        owner.send_request("POST", "/v1/transactions", {"changes": [change]}, timeout_s=120)
    except REQUEST_ERRORS:
        pass


with Fleet(2) as fleet:
    (owner, peer), instance = fleet.nodes, Instance("127.0.0.2", 9000)
    row = make_upsert("web-1", "web", address=instance.address, check={"type": "tcp"})
    owner.commit_changes([row])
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
            f"inject=fsync,fdatasync:delay_enter={STALL_S}s",
            "-p",
            str(owner.process.pid),
        ]
    )
    time.sleep(1)
    threading.Thread(target=send_write, args=({**row, "weight": 1},), daemon=True).start()
    time.sleep(0.2 if "--control" in sys.argv else STALL_S + 1)
    instance.close()
    start_time = time.monotonic()
    while peer.get_route_ids("web") != [] and time.monotonic() - start_time < 40:
        time.sleep(0.05)
    routed_s = time.monotonic() - start_time
    tracer.kill()
report_result(routed_s > 6, f"the crashed instance was routed for {routed_s:.1f} s")
