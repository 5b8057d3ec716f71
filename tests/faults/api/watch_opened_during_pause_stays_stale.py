"""A watch that is requested while the agent is paused stays stale for good, by the rule of docs/api.md.

Promise (docs/concepts.md): staleness ends by itself once the agent runs and reaches its peers. docs/api.md: the rows are
stale once the time since the client sent its request exceeds the last `elapsed_ms` by 5 s.
Trigger: a client connects, as it would after a silent stream, 6 s before a paused agent resumes.
Expected: a `commit` makes the rows fresh within 15 s after lookups are fresh again.
--control connects before the pause. --unix uses a Unix socket, and counts from `zroute-request-time-ms`.
"""

# case: fixed K193
# case: fixed K193 -- --unix

import http.client
import json
import socket
import sys
import time

from harness import API_PORT, Fleet, make_upsert, report_result, wait_until

SOCKET_PATH = "/dev/shm/api.sock"

with Fleet(1, extra_arguments=["--api-addr", f"unix:{SOCKET_PATH}"]) as fleet:
    node = fleet.nodes[0]
    node.commit_changes([make_upsert("web-1", "web")])
    if "--control" not in sys.argv:
        node.pause()
        time.sleep(0.2)
    connection, request_time = http.client.HTTPConnection(node.ip, API_PORT, timeout=30), time.monotonic()
    if "--unix" in sys.argv:
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(SOCKET_PATH)
    connection.request("GET", "/v1/watch?app=web")
    time.sleep(0.5)
    node.pause()
    time.sleep(5.5)
    node.resume()
    response = connection.getresponse()
    assert response.status == 200, f"the watch returned {response.status}"
    if "--unix" in sys.argv and (header := response.getheader("zroute-request-time-ms")):
        if not request_time - 0.001 <= int(header) / 1000 <= time.monotonic():
            report_result(True, f"zroute-request-time-ms is {header}, and the request was sent at {request_time}")
        request_time = int(header) / 1000
    wait_until(lambda: node.get_route_ids("web"), 10, "lookups are fresh")
    deadline, ages_s = time.monotonic() + 15, []
    while time.monotonic() < deadline:
        event = json.loads(response.readline())
        if event["type"] == "commit":
            ages_s.append(time.monotonic() - request_time - event["elapsed_ms"] / 1000)
    if min(ages_s) < 0:
        report_result(True, f"elapsed_ms exceeds the time since the request by {-min(ages_s):.3f} s")
    report_result(min(ages_s) >= 5, f"the least age of the rows at {len(ages_s)} commits was {min(ages_s):.2f} s")
