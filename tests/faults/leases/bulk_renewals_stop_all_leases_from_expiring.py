"""While clients keep an owner's write queue busy, no lease of that owner ends, on a healthy disk.

Promise (P5, docs/guarantees.md, docs/health.md): a lease ends the route when its row is not written for `ttl_seconds`;
a bulk write blocks no other update.
Trigger: clients repeat an unchanged write of 5,000 other rows without a pause. That takes no version, so no rate limit
applies.
Expected: an instance with `ttl_seconds` 2 that is never renewed is unroutable within a few seconds.
Got: it has a fresh route on every server for as long as the writes go on.
--control leaves the clients out.
"""

# case: fixed K50

import http.client
import json
import os
import sys
import threading
import time

from harness import API_PORT, Fleet, make_upsert, report_result, wait_until

body = json.dumps(
    {"changes": [make_upsert(f"vm-{index}", f"app-{index}", ttl_seconds=60) for index in range(5000)]}
).encode()
statuses, is_done = [], False


def repeat_write() -> None:
    connection = http.client.HTTPConnection(owner.ip, API_PORT)
    while not is_done:
        connection.request("POST", "/v1/transactions", body)
        response = connection.getresponse()
        response.read()
        statuses.append(response.status)


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    threads = [
        threading.Thread(target=repeat_write)
        for _ in range(0 if "--control" in sys.argv else int(os.environ.get("CLIENT_COUNT", 24)))
    ]
    for thread in threads:
        thread.start()
    time.sleep(1)
    owner.commit_changes([make_upsert("crashed", "web", ttl_seconds=2)])
    wait_until(lambda: peer.get_route_ids("web"), 10)
    try:
        delay_s = wait_until(lambda: peer.get_route_ids("web") == [], 30)
    except TimeoutError:
        delay_s = float("inf")
    is_done = True
    for thread in threads:
        thread.join()
    report_result(
        delay_s > 12,
        f"the lease of 2 s ended after {delay_s:.1f} s (inf is over 30), during {len(statuses)} writes with statuses {set(statuses)}",
    )
