"""`zroute revert --before-actor` exits with 0 and leaves that actor's large transaction in effect.

Promises: docs/api.md (History and revert): `before_actor` "selects the version before that actor's first recorded
change"; docs/runbook.md (Bad release).
Trigger: no fault. The actor `faulty` stops all 1,500 instances of an app in one request, and sends a small write on a
second connection. Another client writes meanwhile, so that one log write can have both of the actor's transactions.
--control sends the small write after the reply to the stop.
Expected: the revert routes all 1,500 instances again.
Got: it undoes only the small write, and the app has no route.
"""

# case: fixed soak K1031

import http.client
import json
import random
import threading
import time

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

ROW_COUNT = 1500
ATTEMPT_COUNT = 10 if IS_CONTROL else 300


def start_write(node, path, body, actor):
    connection = http.client.HTTPConnection(node.ip, API_PORT, timeout=30)
    connection.request("POST", path, json.dumps(body), {"Zroute-Actor": actor})
    return connection


def read_version(connection):
    response = connection.getresponse()
    body = response.read()
    connection.close()
    assert response.status == 200, f"the write returned {response.status}: {body!r}"
    return json.loads(body)["version"]


def write_until_set(node, event):
    while not event.is_set():
        node.commit_changes([make_upsert("job", "job", weight=random.randint(1, 65535))])


# The history must hold all attempts, or its start is a gap.
with Fleet(2, extra_arguments=["--history-disk-mib=256"]) as fleet:
    owner, observer = fleet.nodes
    ids = [f"web-{index}" for index in range(ROW_COUNT)]
    owner.commit_changes([make_upsert(row_id, "web") for row_id in ids])
    for attempt_index in range(ATTEMPT_COUNT):
        actor, is_finished = f"faulty-{attempt_index}", threading.Event()
        other_client = threading.Thread(target=write_until_set, args=[owner, is_finished])
        other_client.start()
        time.sleep(0.005)
        stop_connection = start_write(owner, "/v1/stop", {"ids": ids}, actor)
        stop_version = read_version(stop_connection) if IS_CONTROL else time.sleep(random.uniform(0, 0.003))
        small_body = {"changes": [make_upsert("canary", "canary")]}
        small_version = read_version(start_write(owner, "/v1/transactions", small_body, actor))
        stop_version = stop_version or read_version(stop_connection)
        is_finished.set()
        other_client.join()
        output = run_checked(owner, "revert", "--before-actor", actor, "--wait")
        route_count = observer.get_json("/v1/apps/web/explain?limit=1")["routable_count"]
        if route_count != ROW_COUNT:
            report_result(
                True,
                f"attempt {attempt_index}: {actor} wrote the versions {stop_version - ROW_COUNT + 1} to {stop_version}, and "
                f"{small_version}; after {output.splitlines()[0]!r}, {observer.name} routes {route_count} of {ROW_COUNT}",
            )
        time.sleep(0.2)
    report_result(False, f"{ATTEMPT_COUNT} reverts have restored all {ROW_COUNT} routes")
