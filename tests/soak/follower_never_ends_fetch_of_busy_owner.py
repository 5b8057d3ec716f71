"""A follower that was down for 10 s never ends its fetch of an owner that keeps writing.

Promise (FOL-1, docs/followers.md): a follower has its upstream's routes, and fetches what differs after a restart.
Trigger: an owner with ROW_COUNT rows of 1 KB rewrites CHANGES_PER_SECOND of them, which is within the default limits.
Its follower is down for DOWNTIME_S, and restarts with its table.
Expected: the follower is fresh again, and routes the instance that has replaced a stopped one.
Got: the follower fetches the owner in pages of 2 MiB, and decodes all earlier pages again for each. Once a page takes
longer than the owner needs to rewrite 2 MiB, the fetch cannot end. The owner stays masked, its last known routes keep
the stopped instance, and the follower's memory grows with each page. The fetch also outlasts the load.
--control ends the load at the restart. The script needs 3 cores and 2 GiB.
"""

# case: fixed soak K1045

import json
import multiprocessing
import os
import random
import time
from collections.abc import Iterable

from followers import Follower
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import get_private_memory_mib
from polling import measure_wait

ROW_COUNT, CHANGES_PER_SECOND = 240_000, 9000
BATCH_ROW_COUNT, PRELOAD_BATCH_ROW_COUNT = 100, 4000
DOWNTIME_S, TIMEOUT_S = 10, 60


def rewrite_rows(owner: Node, indexes: Iterable[int]) -> None:
    owner.commit_changes(
        [make_upsert(f"vm-{index}", "batch", metadata={"build": os.urandom(500).hex()}) for index in indexes]
    )


def run_steady_load(owner: Node) -> None:
    due_time = time.monotonic()
    while True:
        rewrite_rows(owner, random.sample(range(ROW_COUNT), BATCH_ROW_COUNT))
        due_time = max(due_time + BATCH_ROW_COUNT / CHANGES_PER_SECOND, time.monotonic() - 0.2)
        time.sleep(max(0.0, due_time - time.monotonic()))


def get_last_known_ids(node: Node, app: str) -> list[str]:
    return [route["id"] for route in json.loads(node.send_request("GET", f"/v1/routes/{app}?stale=true")[1])["routes"]]


with Fleet(1) as fleet:
    owner = fleet.nodes[0]
    owner.commit_changes([make_upsert("web-old", "web")])
    follower = Follower(fleet, 0, [owner])
    for start_index in range(0, ROW_COUNT, PRELOAD_BATCH_ROW_COUNT):
        rewrite_rows(owner, range(start_index, start_index + PRELOAD_BATCH_ROW_COUNT))
    wait_until(lambda: follower.get_json("/v1/status")["row_count"] > ROW_COUNT, 120, "the follower has all rows")
    load = multiprocessing.Process(target=run_steady_load, args=(owner,), daemon=True)
    load.start()
    time.sleep(2)
    assert follower.get_route_ids("web") == ["web-old"], "the follower is not fresh before its restart"
    follower.kill()
    time.sleep(DOWNTIME_S)
    owner.commit_changes([make_upsert("web-old", "web", "stopped"), make_upsert("web-new", "web")])
    assert load.is_alive(), "the steady load has ended early"
    if IS_CONTROL:
        load.kill()
    follower.launch([owner])
    delay_s = measure_wait(lambda: follower.get_route_ids("web") == ["web-new"], TIMEOUT_S)
    summary = (
        f"delay_s={delay_s} (timeout {TIMEOUT_S}); last known routes {get_last_known_ids(follower, 'web')}; "
        f"private memory {get_private_memory_mib(follower)} MiB; warnings {follower.get_json('/v1/status')['warnings']}"
    )
    load.kill()
    if delay_s is None:
        recovery_s = measure_wait(lambda: follower.get_route_ids("web") == ["web-new"], TIMEOUT_S)
        summary += f"; after the end of the load, recovery_s={recovery_s} (timeout {TIMEOUT_S})"
    follower.kill()
    report_result(delay_s is None, summary)
