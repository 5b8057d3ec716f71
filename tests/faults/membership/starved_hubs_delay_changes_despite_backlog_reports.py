"""With starved hubs, changes between healthy servers still take 3 to 17 s.

Promise: P3 (99% of servers route by a change within 2 s on a healthy network).
Trigger: under 2,000 changes/s, hubs run only for an instant after each pause of 200 ms. The starved hubs are:
  by default     all four of a fleet of two regions
  --one-region   both of a fleet of 20 servers in one region
  --bulk         both of one region out of three, where a healthy server writes 1,500 rows every 3 s
--control has no pauses.
Expected: at least 99% of the deliveries between the other servers take at most 2 s (--bulk: of the 1,500 rows).
"""

# case: open timed K260
# case: fixed timed K260 -- --bulk

import contextlib
import http.client
import json
import multiprocessing
import os
import random
import sys
import threading
import time

from harness import API_PORT, REQUEST_ERRORS, Fleet, Node, make_upsert, report_result
from inspection import is_hub

DURATION_S, PAUSE_S, CHANGES_PER_SECOND = 21, 0.2, 2000
IS_BULK = "--bulk" in sys.argv
NODE_COUNT, REGION_COUNT = (20, 1) if "--one-region" in sys.argv else (12, 3) if IS_BULK else (8, 2)
commit_times: dict[tuple[str, str], float] = {}
arrival_times: dict[tuple[str, str], float] = {}


def create_rows(indexes: list[int], prefix: str) -> list[dict]:
    states = ["running"] if prefix == "bulk" else ["running", "running", "stopped"]
    return [
        make_upsert(f"{prefix}-{index}", prefix, random.choice(states), metadata={"key": os.urandom(30).hex()})
        for index in indexes
    ]


def write_load(node: Node, interval_s: float) -> None:
    connection, due_at = http.client.HTTPConnection(node.ip, API_PORT), time.monotonic()
    while time.monotonic() < end:
        body = json.dumps({"changes": create_rows(random.sample(range(2000), 2), "load")})
        connection.request("POST", "/v1/transactions", body.encode())
        connection.getresponse().read()
        due_at = max(due_at + interval_s, time.monotonic() - 0.1)
        time.sleep(max(0, due_at - time.monotonic()))


def write_probes(node: Node) -> None:
    while time.monotonic() < end - 3:
        instance_id = f"{node.name}-{time.monotonic_ns()}"
        rows = create_rows(list(range(1500)), "bulk") if IS_BULK else []
        node.commit_changes([*rows, make_upsert(instance_id, "probe")])
        commit_times[node.name, instance_id] = time.monotonic()
        time.sleep(3 if IS_BULK else 0.3)


def watch_probes(node: Node) -> None:
    connection = http.client.HTTPConnection(node.ip, API_PORT)
    connection.request("GET", "/v1/watch?app=probe")
    with contextlib.suppress(*REQUEST_ERRORS):
        for event in map(json.loads, connection.getresponse()):
            if event["type"] == "upsert":
                arrival_times.setdefault((node.name, event["id"]), time.monotonic())


def starve_nodes(nodes: list[Node]) -> None:
    while time.monotonic() < end:
        for node in nodes:
            node.pause()
        time.sleep(PAUSE_S)
        for node in nodes:
            node.resume()
        time.sleep(0)


with Fleet(NODE_COUNT, [f"r{index}" for index in range(REGION_COUNT)]) as fleet:
    time.sleep(6)
    hubs = sorted(filter(is_hub, fleet.nodes), key=lambda node: node.region)
    assert len(hubs) == 2 * REGION_COUNT, "the hubs have not settled"
    starved = hubs[:2] if IS_BULK else hubs
    healthy = [node for node in fleet.nodes if node not in starved]
    end = time.monotonic() + DURATION_S
    for node in healthy:
        interval_s = 2 * len(healthy) / CHANGES_PER_SECOND
        multiprocessing.get_context("fork").Process(target=write_load, args=(node, interval_s), daemon=True).start()
    for node in healthy:
        threading.Thread(target=watch_probes, args=(node,), daemon=True).start()
    for node in [node for node in healthy if node.region == "r0"][:1] if IS_BULK else healthy:
        threading.Thread(target=write_probes, args=(node,), daemon=True).start()
    starve_nodes([] if "--control" in sys.argv else starved)
    fleet.wait_for_equal_digests(60)
    time.sleep(1)
    delays = sorted(
        arrival_times[node.name, instance_id] - committed_at
        for (owner, instance_id), committed_at in commit_times.items()
        for node in healthy
        if node.name != owner
    )
    late_count = sum(delay > 2 for delay in delays)
    report_result(
        100 * late_count > len(delays),
        f"{late_count} of {len(delays)} deliveries between healthy servers took over 2 s, at most {delays[-1]:.1f} s",
    )
