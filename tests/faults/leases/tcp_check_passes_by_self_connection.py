"""A TCP check of a closed port on the agent's own address passes when the probe connects to itself.

Promise: docs/health.md (a tcp check passes if the address accepts a connection), docs/health.md (unhealthy until a
check passes), docs/concepts.md. 2,000 rows have ports in the kernel's default ephemeral range, from which Docker also
assigns host ports. Nothing listens. When the kernel picks the row's port as the probe's source port, TCP's simultaneous
open succeeds.
Expected: no route, ever. Got: about one check in 14,000 passes, and every server routes to the closed port for a
second.
--control: the ports are below the ephemeral range.
"""

# case: fixed K53

import sys
import time

from harness import Fleet, make_upsert, report_result

first_port = 20_000 if "--control" in sys.argv else 40_000
with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes(
        [
            make_upsert(f"web-{index}", "web", address=f"127.0.0.1:{first_port + 2 * index}", check={"type": "tcp"})
            for index in range(2000)
        ]
    )
    routed_ids, start_time = set(), time.monotonic()
    while time.monotonic() - start_time < 60 and len(routed_ids) < 2:
        routed_ids.update(peer.get_route_ids("web") or [])
        time.sleep(0.05)
report_result(
    bool(routed_ids),
    f"in {time.monotonic() - start_time:.0f} s the peer routed to closed ports of {sorted(routed_ids)}",
)
