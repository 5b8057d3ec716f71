"""A revert writes a row as it was before an acknowledged large transaction, and so routes to its previous address.

Promise: docs/api.md (History and revert): a revert "writes this server's rows as they were at V", and the history of
this server has gaps only after a power loss or a recovery.
Trigger: no fault. The actor `deploy` moves web-1 from port 8080 to port 8081 in a transaction of 5,000 rows. While the
agent applies its slices, the actor `faulty` stops web-1. --control sends the stop after the transaction's reply.
Expected: `zroute revert --before-actor faulty` routes web-1 at port 8081, and the history has the move.
Got: it exits with 0, and all servers route web-1 at port 8080. The history has neither the move nor a gap.
"""

# case: fixed K1030

import http.client
import json
import sys
import time

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked

FILLER_ROW_COUNT = 5000
ATTEMPT_COUNT = 40
OLD_ADDRESS, NEW_ADDRESS = "127.0.0.2:8080", "127.0.0.2:8081"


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


with Fleet(2) as fleet:
    owner, observer = fleet.nodes
    ordered_count, delay_s = 0, 0.002
    for attempt_index in range(ATTEMPT_COUNT):
        faulty_actor = f"faulty-{attempt_index}"
        owner.commit_changes([make_upsert("web-1", "web", address=OLD_ADDRESS)])
        changes = [make_upsert(f"job-{index}", "job", weight=attempt_index + 1) for index in range(FILLER_ROW_COUNT)]
        changes.append(make_upsert("web-1", "web", address=NEW_ADDRESS))
        deploy_connection = start_write(owner, "/v1/transactions", {"changes": changes}, "deploy")
        deploy_version = read_version(deploy_connection) if IS_CONTROL else time.sleep(delay_s)
        stop_version = read_version(start_write(owner, "/v1/stop", {"ids": ["web-1"]}, faulty_actor))
        deploy_version = deploy_version or read_version(deploy_connection)
        if stop_version < deploy_version:
            delay_s *= 1.5
            continue
        ordered_count, delay_s = ordered_count + 1, delay_s * 0.8
        history = list(map(json.loads, owner.send_request("GET", "/v1/history?id=web-1&limit=2")[1].splitlines()))
        output = run_checked(owner, "revert", "--before-actor", faulty_actor, "--wait")
        addresses = [route["address"] for route in observer.get_json("/v1/routes/web")["routes"]]
        if addresses != [NEW_ADDRESS]:
            actors = [line.get("actor", "-") if "id" in line else "(gap)" for line in history]
            report_result(
                True,
                f"attempt {attempt_index}: version {deploy_version} has web-1 at {NEW_ADDRESS}; after "
                f"{output.splitlines()[0]!r}, {observer.name} routes to {addresses}; the history's actors are {actors}",
            )
        if IS_CONTROL and ordered_count == 5:
            break
    if ordered_count < 5:
        print(f"the stop followed the transaction in only {ordered_count} attempts")
        sys.exit(2)
    report_result(False, f"{ordered_count} reverts have restored {NEW_ADDRESS}")
