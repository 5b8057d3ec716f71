"""An abandoned `suspended` write with Zroute-Order undoes a later delete or stop, and a proxy then starts the instance.

Promise: docs/api.md#giving-up-on-a-write: with the header, "the write then cannot undo a stop that you send later".
Trigger: a client sends `suspended` with a valid Zroute-Order. Its body is late, as after a lost packet. The client
gives up, leaves the connection open, and deletes the row, which is acknowledged. Then the body arrives.
Expected: 409 `outdated_order`, and no row.
Got: 200. The deleted row is back and startable on every server, so the next request for the app starts it.
Cause: `iter_effects` in stop_order.rs counts `suspended` as a stop, which no order refuses.
--stop sends /v1/stop instead of the delete.
--control abandons a `running` write.
"""

# case: fixed K1204
# case: fixed K1204 -- --stop

import http.client
import json
import sys

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result
from inspection import run_checked


def send_ordered_request(method, path, order, body=None):
    connection = http.client.HTTPConnection(owner.ip, API_PORT, timeout=5)
    connection.request(method, path, body, {"Zroute-Order": order})
    response = connection.getresponse()
    assert response.status == 200, f"{method} {path} got {response.status}"
    return response.getheader("Zroute-Order", "0")


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    order = send_ordered_request("GET", "/v1/status", "0")
    body = json.dumps({"changes": [make_upsert("web-1", "web", "running" if IS_CONTROL else "suspended")]}).encode()
    abandoned = http.client.HTTPConnection(owner.ip, API_PORT, timeout=5)
    abandoned.request("POST", "/v1/transactions", None, {"Zroute-Order": order, "Content-Length": str(len(body))})
    if "--stop" in sys.argv:
        send_ordered_request("POST", "/v1/stop", order, b'{"ids": ["web-1"]}')
    else:
        send_ordered_request("DELETE", "/v1/instances/web-1", order)
    abandoned.send(body)
    status = abandoned.getresponse().status
    run_checked(owner, "wait")
    ids = [row["id"] for row in peer.get_json("/v1/routes/web?startable=true")["routes"]] + peer.get_route_ids("web")
    report_result(bool(ids), f"the abandoned write got {status}; the peer would start or route {ids}")
