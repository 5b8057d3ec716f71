"""A revert commits although other clients always have a transaction pending.

Promise: docs/api.md (History and revert): it is planned again, and delays new writes for that.
Trigger: four clients write their own rows without a pause, while another changes a row and reverts that.
Expected: each revert gets 200, and restores the row.
"""

# case: fixed K841

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Fleet, make_upsert, report_result

CLIENT_COUNT = 4
REVERT_COUNT = 20


def write_weights(instance_id: str) -> None:
    for weight in itertools.cycle(range(1, 1000)):
        if stop_event.is_set():
            return
        owner.commit_changes([make_upsert(instance_id, "job", weight=weight)])


stop_event = threading.Event()
failures = []
with Fleet(1) as fleet, ThreadPoolExecutor(CLIENT_COUNT) as executor:
    [owner] = fleet.nodes
    clients = [executor.submit(write_weights, f"job-{index}") for index in range(CLIENT_COUNT)]
    try:
        for _ in range(REVERT_COUNT):
            to_version = owner.commit_changes([make_upsert("blue", "web")])
            owner.commit_changes([make_upsert("blue", "web", "stopped")])
            status, body = owner.send_request("POST", "/v1/revert", {"to_version": to_version})
            if status != 200 or owner.get_route_ids("web") != ["blue"]:
                failures.append((status, body[:200]))
                break
    finally:
        stop_event.set()
    for client in clients:
        client.result()
report_result(bool(failures), f"failed reverts of {REVERT_COUNT}: {failures}")
