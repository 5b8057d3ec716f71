"""The first server of a second region gets an endless stream of TLS handshakes from a region of more than 64 servers.

Promise: docs/protocol.md and crates/zroute-proto/README.md (standby links are idle); README.md (no limit on the sizes
of regions).
Trigger: no fault. One region has 90 servers and 30 changes a second, and one server joins in a second region.
Expected: a fleet in a steady state opens almost no connections.
Got: that server accepts 64 standby links and closes the rest after their handshakes. Their dialers try again at once.
--control has 60 servers in the first region.
"""

# case: fixed timed K85

import sys
import time

from harness import Fleet, Node, make_upsert, report_result, wait_until
from inspection import get_cpu_seconds

MEASUREMENT_S, MAX_CLOSES_PER_SECOND = 10, 30


def count_closed_connections(node: Node) -> float:
    lines = node.send_request("GET", "/metrics")[1].decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith("zroute_connections_closed_total"))


with Fleet(60 if "--control" in sys.argv else 90, ("nrt",)) as fleet:
    remote = fleet.add_node("remote", "syd")
    remote.start()
    wait_until(remote.is_ready, 30)
    time.sleep(15)
    close_count, cpu_seconds = sum(map(count_closed_connections, fleet.nodes)), get_cpu_seconds(remote)
    deadline = time.monotonic() + MEASUREMENT_S
    while time.monotonic() < deadline:
        fleet.nodes[0].commit_changes([make_upsert("web-1", "web", metadata={"time": str(time.monotonic())})])
        time.sleep(0.03)
    core_count = (get_cpu_seconds(remote) - cpu_seconds) / MEASUREMENT_S
    close_rate = (sum(map(count_closed_connections, fleet.nodes)) - close_count) / MEASUREMENT_S
    report_result(
        close_rate > MAX_CLOSES_PER_SECOND,
        f"{close_rate:.0f} connections closed a second; the remote agent uses {core_count:.2f} cores",
    )
