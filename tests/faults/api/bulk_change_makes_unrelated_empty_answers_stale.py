"""During a change of 100,000 rows without any fault, lookups of an app that it does not touch get 503.

Promises: the brief (lookups answer while bulk updates arrive), docs/concepts.md (a sliced transaction makes the empty
answers of other apps stale only "above 4,096 such apps").
Trigger: six servers each give their 16,666 rows of the same 4,000 apps new addresses, and stop a quarter of them.
Expected: an app without rows keeps its fresh empty answer.
Got: 503 `stale`, although no owner is masked. The gap list overflows at 4,096 pairs of app and owner, not apps.
--control spreads the same rows over 600 apps, which are at most 3,600 pairs.
"""

# case: fixed U25

import json
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from workloads import start_thread, write_canaries

APP_COUNT, ROW_COUNT = 600 if IS_CONTROL else 4000, 16_666


def start_writes(generation):
    changes = [
        make_upsert(
            f"job-{index}",
            f"app-{index % APP_COUNT}",
            "stopped" if generation and index // APP_COUNT % 4 == generation else "running",
            address=f"127.{generation + 4}.{index >> 8}.{index & 255}:8080",
        )
        for index in range(ROW_COUNT)
    ]
    body = json.dumps({"changes": changes})
    return [start_thread(node.send_request, "POST", "/v1/transactions", body) for node in fleet.nodes]


with Fleet(6) as fleet:
    write_canaries(fleet)
    stale_count = masked_count = lookup_count = 0
    for generation in range(4):
        threads, deadline = start_writes(generation), time.monotonic() + 3
        while generation and time.monotonic() < deadline:
            for node in fleet.nodes:
                lookup_count += 1
                if node.get_route_ids("unrelated") is None:
                    stale_count += 1
                    masked_count += any(not node.get_route_ids(f"canary-{owner.name}") for owner in fleet.nodes)
            time.sleep(0.003)
        for thread in threads:
            thread.join()
        fleet.wait_for_equal_digests(30)
        time.sleep(1)
report_result(
    bool(stale_count), f"{stale_count} of {lookup_count} lookups got 503, {masked_count} of them beside a masked owner"
)
