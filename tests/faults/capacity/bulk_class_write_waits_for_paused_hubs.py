"""A transaction of 17 changes takes over 2 s to leave its region while both hubs of that region are paused.

Promise: P3, 99% of servers route by a change within 2 s; docs/protocol.md, "no role affects correctness".
Trigger: both hubs of the owner's region are paused for up to 4 s. Round trips between regions take 110 to 310 ms.
Expected: every running node routes by the write within 2 s, in the median of 5 writes.
Got: over 2 s.
--control writes 16 changes, which are in the live class.
"""

# case: fixed timed K86

import re
import statistics
import time

from delayed_network import DelayedNetwork
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from polling import is_true_within

REGIONS = ["nrt", "syd", "gru"] * 2 + ["nrt"] * 4


def list_hubs() -> list[Node]:
    return [
        node
        for node in region_nodes
        if re.search(rb"^zroute_hub 1", node.send_request("GET", "/metrics")[1], re.MULTILINE)
    ]


network, fleet = DelayedNetwork(), Fleet(len(REGIONS), REGIONS)
network.set_region_rtts(fleet.nodes, {("nrt", "syd"): 110, ("nrt", "gru"): 260, ("syd", "gru"): 310})
with fleet:
    region_nodes, delays_s = [node for node in fleet.nodes if node.region == "nrt"], []
    for attempt in range(5):
        time.sleep(8)
        wait_until(lambda: len(list_hubs()) == 2, 30, "the region has two hubs")
        hubs, app = list_hubs(), f"app-{attempt}"
        owner = next(node for node in region_nodes if node not in hubs)
        for hub in hubs:
            hub.pause()
        owner.commit_changes([make_upsert(f"{app}-{index}", app) for index in range(16 if IS_CONTROL else 17)])
        start = time.monotonic()
        is_true_within(lambda: all(node.get_route_ids(app) for node in fleet.nodes if node not in hubs), 3.8)
        delays_s.append(round(time.monotonic() - start, 2))
        for hub in hubs:
            hub.resume()
    report_result(statistics.median(delays_s) > 2, f"seconds until all running nodes routed by each write: {delays_s}")
