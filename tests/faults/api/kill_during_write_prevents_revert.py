"""After a kill of the agent during a write, no earlier version can be reverted to.

Promise: docs/api.md (History and revert): a server's own history has gaps "after a power loss or a recovery from peers".
Trigger: the agent gets SIGKILL while four clients write, and restarts with its disk and its table.
Expected: a revert to a version from before those writes restores its rows.
Got: 409 `history_too_short`, after some of the kills.
--control ends the writes before each kill.
"""

# case: fixed K842

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result
from lifecycle import restart_node

KILL_COUNT = 12
INSTANCE_IDS = [f"web-{index}" for index in range(4)]


def write_weights(instance_id: str) -> None:
    weight = 1
    with contextlib.suppress(*REQUEST_ERRORS):
        while not stop_event.is_set():
            weight += 1
            owner.commit_changes([make_upsert(instance_id, "web", weight=weight)])


stop_event = threading.Event()
with Fleet(2) as fleet, ThreadPoolExecutor(len(INSTANCE_IDS)) as executor:
    owner, _ = fleet.nodes
    for kill_index in range(KILL_COUNT):
        to_version = owner.commit_changes([make_upsert(name, "web", weight=1) for name in INSTANCE_IDS])
        stop_event.clear()
        clients = [executor.submit(write_weights, name) for name in INSTANCE_IDS]
        time.sleep(0.2)
        if IS_CONTROL:
            stop_event.set()
            wait(clients)
        owner.kill()
        wait(clients)
        restart_node(owner)
        status, body = owner.send_request("POST", "/v1/revert", {"to_version": to_version})
        weights = {row["weight"] for row in owner.get_rows("app=web").values()}
        if (status, weights) != (200, {1}):
            report_result(True, f"after kill {kill_index} the revert returns {status}: {body[:200]!r}")
    report_result(False, f"the revert restores the rows after each of {KILL_COUNT} kills")
