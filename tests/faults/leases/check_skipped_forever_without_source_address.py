"""A check never fails once the host has lost its IPv6 address, so the unreachable instance stays routed.

Promise: docs/health.md (two failed attempts make a row unhealthy). docs/health.md skips an attempt only for lack of a
descriptor or port. The instance listens on the host's only IPv6 address. It exits, and the address is removed, as when
an interface goes down. connect() then returns EADDRNOTAVAIL, which the agent takes for a lack of ports.
Expected: `unhealthy` within 2 s. Got: still routed on every server after 20 s, and `explain` says `routable`.
--control: the address stays.
"""

# case: fixed K53

import subprocess
import sys
import time

from api_helpers import Instance, get_verdict
from harness import Fleet, make_upsert, report_result

with Fleet(2) as fleet:
    (owner, peer), instance = fleet.nodes, Instance("::1", 9000)
    owner.commit_changes([make_upsert("web-1", "web", address=instance.address, check={"type": "tcp"})])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10, "the route")
    if "--control" not in sys.argv:
        subprocess.run(["ip", "-6", "address", "del", "::1/128", "dev", "lo"], check=True)
    instance.close()
    start_time = time.monotonic()
    while (route_ids := peer.get_route_ids("web")) != [] and time.monotonic() - start_time < 20:
        time.sleep(0.1)
    verdict = get_verdict(peer, "web-1")
report_result(
    bool(route_ids),
    f"{time.monotonic() - start_time:.1f} s after the instance exited the peer has the routes {route_ids}, verdict {verdict}",
)
