"""Under 2,000 changes/s, every peer unroutes a server whose agent is starved of CPU (K97, CPU overload).

Promise: docs/guarantees.md (a pause of up to 4 s or CPU starvation changes no route of a healthy server).
Trigger: one agent runs for 8 ms after each pause of 3 s, while the five others write 2,000 changes/s in total.
--control has the same pauses without the writes. --run-ms=N sets the time between two pauses.
Expected: every peer keeps a fresh route to the starved server's instance.
"""

# case: open timed K97

import http.client
import itertools
import json
import os
import sys
import time

from harness import API_PORT, Fleet, make_upsert, report_result
from workloads import RouteSampler

RUN_MS = next((int(argument[9:]) for argument in sys.argv if argument.startswith("--run-ms=")), 8)


def write_changes(node):
    connection, start_time = http.client.HTTPConnection(node.ip, API_PORT), time.monotonic()
    for index in itertools.count():
        rows = [make_upsert(f"{app}-{index % 1000}", app, metadata={"image": os.urandom(30).hex()}) for app in "ab"]
        connection.request("POST", "/v1/transactions", json.dumps({"changes": rows}).encode())
        connection.getresponse().read()
        time.sleep(max(0, start_time + index / 200 - time.monotonic()))


with Fleet(6) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)
    for peer in [] if "--control" in sys.argv else peers:
        if os.fork() == 0:
            try:
                write_changes(peer)
            finally:
                os._exit(0)
    time.sleep(5)
    sampler = RouteSampler(peers, ["web"])
    for _ in range(8):
        owner.pause()
        time.sleep(3)
        owner.resume()
        time.sleep(RUN_MS / 1000)
    failures = sampler.stop_sampling()
report_result(bool(failures), f"failed lookups (count, seconds): {failures}")
