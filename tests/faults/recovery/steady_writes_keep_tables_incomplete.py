"""Ordinary writes keep every table incomplete, so empty answers are stale and Prometheus discovery returns 503.

Promise: staleness ends once the agent runs and reaches its peers, and `zroute status` has its cause (docs/concepts.md).
Trigger: 12 servers in 4 regions, 150 to 250 ms apart, commit 2,000 changes per second. 5% of the transactions have 20
changes, the others one. --loss also drops 1% of the packets between regions. --single writes only single changes.
Expected: at most 3% of the lookups of an app without instances are stale, and 90% of the Prometheus requests succeed.
--large adds 96,000 idle rows, so that the Prometheus response has many pages.
--control writes only single changes, without loss.
"""

# case: fixed timed K128

import http.client
import itertools
import random
import sys
import threading
import time

from delayed_network import DelayedNetwork
from harness import Fleet, make_upsert, report_result

REGIONS = ("nrt", "syd", "iad", "fra")
LARGE_SHARE = 0 if {"--control", "--single"} & set(sys.argv) else 0.05
CHANGES_PER_SECOND = 2000
change_counts, is_finished = [], threading.Event()


def write_rows(node):
    due_at = time.monotonic()
    while not is_finished.wait(max(0, due_at - time.monotonic())):
        indexes = random.sample(range(130), 20 if random.random() < LARGE_SHARE else 1)
        node.commit_changes([make_upsert(f"vm-{i}", f"app-{i}", metadata={"time": str(due_at)}) for i in indexes])
        change_counts.append(len(indexes))
        due_at += random.expovariate(CHANGES_PER_SECOND / 12 / (1 + 19 * LARGE_SHARE))


network = DelayedNetwork()
with Fleet(12, REGIONS) as fleet:
    for node in fleet.nodes if "--large" in sys.argv else ():
        node.commit_changes([make_upsert(f"idle-{index}", f"idle-{index % 500}") for index in range(8000)])
    fleet.wait_for_equal_digests(30)
    network.set_region_rtts(fleet.nodes, dict(zip(itertools.combinations(REGIONS, 2), range(150, 251, 20))))
    time.sleep(5)
    for region in REGIONS if "--loss" in sys.argv else ():
        sources = [node for node in fleet.nodes if node.region == region]
        fleet.drop_packets(sources, set(fleet.nodes) - set(sources), "numgen random mod 100 < 1")
    threads = [threading.Thread(target=write_rows, args=(node,), daemon=True) for node in fleet.nodes]
    for thread in threads:
        thread.start()
    start, stale_flags, statuses, warnings = time.monotonic(), [], [], set()
    while time.monotonic() - start < 12:
        node = random.choice(fleet.nodes)
        stale_flags.append(node.get_route_ids("absent") is None)
        try:
            statuses.append(node.send_request("GET", "/v1/prometheus/targets")[0])
        except http.client.HTTPException:
            statuses.append(None)
        warnings.update(node.get_json("/v1/status")["warnings"])
        time.sleep(0.02)
    is_finished.set()
    for thread in threads:
        thread.join()
    stale_share = sum(stale_flags) / len(stale_flags)
    report_result(
        stale_share > 0.03 or statuses.count(200) < 0.9 * len(statuses),
        f"at {sum(change_counts) // 12} changes/s, {stale_share:.0%} of {len(stale_flags)} empty answers were stale and "
        f"{statuses.count(503) / len(statuses):.0%} of the Prometheus requests got 503, and "
        f"{statuses.count(None) / len(statuses):.0%} were aborted; warnings: {sorted(warnings)}",
    )
