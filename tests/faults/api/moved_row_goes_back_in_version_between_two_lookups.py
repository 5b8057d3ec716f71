"""A lookup shows a row's old version after an earlier lookup on the same server has shown its new one.

Promise: the brief ("No node ever sees a row's version go backward"), P2.
Trigger: no fault. Transactions of 1,000 changes move rows to other apps, while one thread looks up a row's new app and
then its previous app in shared memory.
Expected: once the new version is a route, the old one is not.
Got: a commit publishes one app after another, so for a moment both versions are fresh routes.
--control changes the rows' addresses instead of their apps.
"""

# case: fixed K1026

import os
import signal
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from library_client import OK, Table

ROW_COUNT, DURATION_S = 1000, 20


def move_rows(generation):
    side, address = "a" if IS_CONTROL else "ab"[generation % 2], f"127.0.0.2:{8000 + generation}"
    owner.commit_changes(
        [make_upsert(f"web-{index}", f"{side}-{index}", address=address) for index in range(ROW_COUNT)]
    )


with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    move_rows(0)
    fleet.wait_for_equal_digests(10)
    deadline = time.monotonic() + DURATION_S
    if (writer_process_id := os.fork()) == 0:
        for generation in range(1, DURATION_S * 5):
            move_rows(generation)
            time.sleep(0.2)
        os._exit(0)
    table, max_versions, regressions = Table(observer.table_path), {}, []
    while time.monotonic() < deadline and len(regressions) < 3:
        for index in range(3):
            for app in (f"a-{index}", f"b-{index}"):
                status, route = table.pick_route(app)
                if status == OK:
                    if route.version < max_versions.get(index, 0):
                        regressions.append(f"web-{index}: {max_versions[index]}, then {route.version} under {app}")
                    max_versions[index] = max(route.version, max_versions.get(index, 0))
    os.kill(writer_process_id, signal.SIGKILL)
report_result(bool(regressions), f"versions that went backward in fresh answers: {regressions}")
