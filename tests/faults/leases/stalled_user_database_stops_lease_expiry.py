"""While the host's user database hangs, reads by an unprivileged user block root's writes, and no lease expires.

Promise: a lease ends the route when its row is not written (docs/health.md); a slow client never delays the agent
(docs/api.md); nothing central is in the path (docs/guarantees.md), such as a directory server.
Trigger: group lookups hang, as with an unreachable LDAP server. Here /etc/group is a FIFO in the script's own mount
namespace. The user `nobody` requests /metrics a few times, as Prometheus does. Root then stops 300 rows in one
transaction above 16 KiB.
Expected: all are answered, and an unrenewed lease of 3 s ends. Got: none is answered, and the lease never ends.
--control leaves the user database alone.
"""

# case: fixed K58

import os
import subprocess
import sys
import time

from harness import API_PORT, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until

NOBODY_UID = 65534

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert(f"job-{index}", "job") for index in range(300)])
    if "--control" not in sys.argv:
        os.mkfifo(fleet.directory / "group")
        subprocess.run(["mount", "--bind", fleet.directory / "group", "/etc/group"], check=True)
    command = ["curl", "-sf", "--noproxy", "*", "-m", "1", "-o", "/dev/null", f"http://{owner.ip}:{API_PORT}/metrics"]
    failed_count = sum(subprocess.run(command, user=NOBODY_UID).returncode != 0 for _ in range(8))
    owner.commit_changes([make_upsert("crashed-1", "crashed", ttl_seconds=3)])
    wait_until(lambda: peer.get_route_ids("crashed"), 2, "the route arrives")
    stops = [make_upsert(f"job-{index}", "job", "stopped") for index in range(300)]
    try:
        status = owner.send_request("POST", "/v1/transactions", {"changes": stops}, timeout_s=5)[0]
    except REQUEST_ERRORS:
        status = None
    time.sleep(12)
    route_ids = peer.get_route_ids("crashed")
    message = f"{failed_count} of 8 reads failed; the stops got {status}; routes of the unrenewed lease: {route_ids}"
    report_result(bool(route_ids) or status != 200, message)
