"""After a restart of the agent, a slow user database again expires leases that are renewed in time.

Promise (docs/health.md): a write counts from its arrival, and keeps renewing its rows while its client waits for the reply.
Trigger: a member of the agent's group renews a lease of 3 s every second over loopback. Lookups of groups then hang, which
a FIFO on /etc/group in the script's private mount namespace stands for, and the agent restarts.
Expected: the route stays. Got: a peer's answer is fresh and empty while the renewal waits in the agent.
--control leaves the restart out.
"""

# case: fixed K182

import contextlib
import http.client
import json
import os
import signal
import subprocess
import time

from harness import API_PORT, IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from lifecycle import try_restart_node
from polling import is_true_within

NOBODY_USER_ID = 65534


def run_renewals() -> None:
    os.setuid(NOBODY_USER_ID)
    body = json.dumps({"changes": [make_upsert("web-1", "web", ttl_seconds=3)]})
    while True:
        with contextlib.suppress(*REQUEST_ERRORS):
            connection = http.client.HTTPConnection(owner.ip, API_PORT, timeout=30)
            connection.request("POST", "/v1/transactions", body)
            connection.getresponse().read()
        time.sleep(1)


fleet = Fleet(2)
owner, peer = fleet.nodes
owner.command_prefix = ["setpriv", "--regid=nogroup", "--clear-groups"]
with fleet:
    if os.fork() == 0:
        run_renewals()
    wait_until(lambda: peer.get_route_ids("web"), 5, "the route arrives")
    # setpriv itself reads /etc/group.
    launcher = f"import os, sys; os.setgroups([]); os.setgid({NOBODY_USER_ID}); os.execv(sys.argv[1], sys.argv[1:])"
    owner.command_prefix = ["python3", "-c", launcher]
    os.mkfifo(fleet.directory / "group")
    subprocess.run(["mount", "--bind", fleet.directory / "group", "/etc/group"], check=True)
    if not IS_CONTROL:
        owner.kill(signal.SIGTERM)
        assert try_restart_node(owner)
    has_expired = is_true_within(lambda: peer.get_route_ids("web") == [], 8)
    report_result(has_expired, f"web-1 is {peer.get_json('/v1/explain/web-1')['instances'][0]['verdict']} on the peer")
