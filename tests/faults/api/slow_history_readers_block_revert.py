"""Two clients that read /v1/history slowly make every revert fail with 503, for as long as they read.

Promises: docs/runbook.md, "Bad release"; docs/api.md ("A slow client never delays the agent"; 2,048 open streams);
docs/security.md (a reader can change nothing).
Trigger: two clients read the history at 40 KiB/s, as a shell loop behind `zroute history --json` does. They need only
read access.
Expected: a revert commits.
--control has one such client.
"""

# case: fixed K1018

import http.client
import threading
import time

from harness import API_PORT, IS_CONTROL, Fleet, make_upsert, report_result

ROW_COUNT, ATTEMPT_COUNT = 20_000, 4


def read_history_slowly() -> None:
    connection = http.client.HTTPConnection(agent.ip, API_PORT, timeout=60)
    connection.request("GET", "/v1/history")
    response = connection.getresponse()
    while response.read(4096):
        time.sleep(0.1)


with Fleet(1) as fleet:
    agent = fleet.nodes[0]
    for start in range(0, ROW_COUNT, 1000):
        agent.commit_changes([make_upsert(f"job-{index}", "job") for index in range(start, start + 1000)])
    version = agent.commit_changes([make_upsert("web-1", "web")])
    agent.commit_changes([{"op": "delete", "id": "web-1"}])
    readers = [threading.Thread(target=read_history_slowly, daemon=True) for _ in range(1 if IS_CONTROL else 2)]
    for reader in readers:
        reader.start()
    time.sleep(2)
    start_time, statuses = time.monotonic(), []
    while len(statuses) < ATTEMPT_COUNT and 200 not in statuses:
        status, body = agent.send_request("POST", "/v1/revert", {"to_version": version})
        statuses.append(status)
    assert all(reader.is_alive() for reader in readers), "a reader has ended before the last revert"
    report_result(
        200 not in statuses,
        f"reverts within {time.monotonic() - start_time:.0f} s: {statuses}, the last with {body[:120]!r}; "
        f"routes: {agent.get_route_ids('web')}",
    )
