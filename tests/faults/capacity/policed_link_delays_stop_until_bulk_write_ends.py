"""K102: behind a packet policer, a stop can wait 10 s behind another owner's bulk write. It must not stay a fresh route.

Trigger: each server drops gossip above 300 packets/s (or as many as the first argument says), without a queue. One
writes 100,000 rows, while the others stop two instances a second.
Expected: each stop ends its fresh routes within 5 s.
--control leaves out the bulk write.
"""

# case: fixed timed K102

import os
import sys
import time

from bridged_network import BridgedFleet
from harness import IS_CONTROL, make_upsert, report_result

PACKET_RATE = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 300)
STOP_COUNT, STOP_INTERVAL_S, BULK_ROW_COUNT, TOLERANCE_S = 40, 0.5, 100_000, 5
POLICER = f"""table ip policer {{ chain input {{ type filter hook input priority 0;
    udp dport 7401 limit rate over {PACKET_RATE}/second burst 50 packets drop; }}; }}"""

with BridgedFleet(6) as fleet:
    bulk_owner, *owners = fleet.nodes
    for index in range(STOP_COUNT):
        owners[index % len(owners)].commit_changes([make_upsert(f"web-{index}", "web")])
    fleet.wait_for_all(lambda node: len(node.get_route_ids("web") or []) == STOP_COUNT, 20)
    for node in fleet.nodes:
        # The policer must see single packets, as on a physical link.
        node.run_in_namespace("ip link set eth0 gso_max_segs 1 && nft -f -", POLICER)
    time.sleep(5)
    if not IS_CONTROL:
        bulk_owner.commit_changes(
            [
                make_upsert(f"job-{index}", "job", metadata={"digest": os.urandom(20).hex()})
                for index in range(BULK_ROW_COUNT)
            ]
        )
    start_time, stop_times, delays, warnings, bulk_s = time.monotonic(), {}, {}, set(), 0.0
    while (elapsed_s := time.monotonic() - start_time) < 90:
        index = len(stop_times)
        if index < STOP_COUNT and elapsed_s >= index * STOP_INTERVAL_S:
            owners[index % len(owners)].commit_changes([make_upsert(f"web-{index}", "web", "stopped")])
            stop_times[f"web-{index}"] = time.monotonic()
        sample_time = time.monotonic()
        routed_ids = {route_id for node in fleet.nodes for route_id in node.get_route_ids("web") or []}
        delays |= {route_id: sample_time - stop_times[route_id] for route_id in routed_ids & stop_times.keys()}
        statuses = [node.get_json("/v1/status") for node in fleet.nodes]
        warnings.update(warning for status in statuses for warning in status["warnings"])
        if len({status["row_count"] for status in statuses}) > 1:
            bulk_s = elapsed_s
        if index == STOP_COUNT and not routed_ids and bulk_s < elapsed_s:
            break
        time.sleep(0.05)
    late_stops = {
        route_id: f"{delay:.1f} s, until {stop_times[route_id] + delay - start_time:.1f} s"
        for route_id, delay in delays.items()
        if delay > TOLERANCE_S
    }
    report_result(
        bool(late_stops),
        f"{len(late_stops)} of {STOP_COUNT} stopped instances stayed fresh routes for over {TOLERANCE_S} s, "
        f"the longest {max(delays.values(), default=0):.1f} s; the bulk write took {bulk_s:.1f} s; "
        f"warnings: {sorted(warnings)}; {late_stops}",
    )
