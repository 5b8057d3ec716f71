"""After a short restart of an owner, its stops wait on every peer until an earlier bulk write has been fetched.

Promise: docs/protocol.md, "a stop never waits for an earlier bulk write or a lost packet"; docs/protocol.md, "stops go
first"; docs/concepts.md; with --reboot, docs/guarantees.md.
Trigger: the owner's uplink carries 8 Mbit/s. It commits 20 MB of rows, its agent restarts before they have left, and
then it stops web-1. With --reboot the host reboots instead, which must unroute web-1 without a write.
Expected: peers stop routing to web-1 within 2 s, or at least no longer call the route fresh.
Got: they give web-1 as a fresh route until the whole bulk write has arrived.
--control leaves the restart out.
"""

# case: fixed K35
# case: fixed K35 -- --reboot

import signal
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from lifecycle import restart_node
from polling import is_true_within
from workloads import make_bulk_upserts

with Fleet(3) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    for peer in peers:
        fleet.drop_packets([owner], [peer], "limit rate over 1000 kbytes/second")
    owner.commit_changes(make_bulk_upserts(100_000, 200))
    has_rebooted = "--reboot" in sys.argv and not IS_CONTROL
    if has_rebooted:
        owner.simulate_reboot()
    if not IS_CONTROL:
        owner.kill(signal.SIGTERM)
        print(f"the restart took {restart_node(owner):.1f} s")
    if not has_rebooted:
        owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: not owner.get_route_ids("web"), 1, "the owner unroutes web-1")
    start = time.monotonic()
    is_unrouted = is_true_within(lambda: not any(peer.get_route_ids("web") for peer in peers), 70)
    delay_s = time.monotonic() - start
    row_counts = [peer.get_json("/v1/status")["row_count"] for peer in peers]
    report_result(
        delay_s > 10,
        f"peers gave web-1 as a fresh route for {'' if is_unrouted else 'over '}{delay_s:.2f} s; they then had {row_counts} rows",
    )
