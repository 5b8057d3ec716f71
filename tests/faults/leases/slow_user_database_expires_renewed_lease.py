"""While the host's user database is slow, punctual renewals wait in the agent and their leases expire.

Promise (docs/health.md): any write of a row renews its lease, and a renewal that waits in the agent still counts.
Trigger: the orchestrator writes over loopback as a member of the agent's group, as with the package's defaults. It renews a
lease of 3 s every second on one connection. One lookup of groups takes about 6 s, as at a timeout of LDAP. A FIFO that is mounted
on /etc/group, in the script's private mount namespace, stands for that.
Expected: the route stays. Got: the lease expires, and a peer's answer is fresh and empty. Every write looks up its user's
groups again, one at a time and without a timeout, before the lease clock learns of it. Stops wait in the same way.
--control leaves the delay out. --root keeps it, and renews as root.
"""

# case: fixed K136

import http.client
import json
import os
import subprocess
import sys
import threading
import time

from harness import API_PORT, Fleet, make_upsert, report_result, wait_until

NOBODY_USER_ID = 65534
statuses = []


def run_renewals() -> None:
    while True:
        body = json.dumps({"changes": [make_upsert("web-1", "web", ttl_seconds=3)]})
        connection.request("POST", "/v1/transactions", body)
        response = connection.getresponse()
        response.read()
        statuses.append(response.status)
        time.sleep(1)


fleet = Fleet(2)
owner, peer = fleet.nodes
owner.command_prefix = ["setpriv", "--regid=nogroup", "--clear-groups"]
with fleet:
    connection = http.client.HTTPConnection(owner.ip, API_PORT, timeout=30)
    os.seteuid(0 if "--root" in sys.argv else NOBODY_USER_ID)
    connection.connect()
    os.seteuid(0)
    threading.Thread(target=run_renewals, daemon=True).start()
    wait_until(lambda: peer.get_route_ids("web"), 5, "the route arrives")
    fifo_path = fleet.directory / "group"
    os.mkfifo(fifo_path)
    if "--control" not in sys.argv:
        subprocess.run(["mount", "--bind", fifo_path, "/etc/group"], check=True)
    empty_count = 0
    for _ in range(70):
        empty_count += peer.get_route_ids("web") == []
        time.sleep(0.1)
    if "--control" not in sys.argv:
        subprocess.run(["umount", "--lazy", "/etc/group"], check=True)
    os.close(os.open(fifo_path, os.O_RDWR))
    wait_until(lambda: peer.get_route_ids("web"), 5, "the waiting renewal completes")
    time.sleep(0.2)
    assert set(statuses) == {200}, statuses
    report_result(empty_count > 0, f"fresh and empty for {empty_count / 10} s; every renewal got 200")
