"""A write whose client timed out and closed its connection is committed after that client's later, acknowledged stop.

Promise: P1 (an acknowledged write reaches every server and stays), P6 (a stopped instance is not routed again).
A strictly sequential client sends `running` while the agent is paused, times out after 0.2 s and closes the connection.
It then sends `stopped` on a new connection, the agent resumes, and the stop is acknowledged.
Expected: the first write takes effect before the stop or never, so the row ends `stopped`.
Got: in some rounds the row ends `running`, with a version above the acknowledged one, and every server routes to it.
--control: no pause, so the first write is answered in time. --restart: a restart as under systemd, in place of the pause.
"""

# case: fixed K57
# case: fixed K57 -- --restart

import json
import signal
import socket
import subprocess
import sys
import threading
import time
from unittest import mock

from harness import API_PORT, Fleet, report_result, wait_until

IS_CONTROL, USES_RESTART = "--control" in sys.argv, "--restart" in sys.argv
ROUND_COUNT = 30 if USES_RESTART else 50


def start_with_listener(node, listener):
    """Start the agent with an inherited API socket, as systemd does."""
    node.command_prefix = ["sh", "-c", 'LISTEN_FDS=1 LISTEN_PID=$$ exec "$@" 3<&0 0</dev/null', "sh"]
    create_process = subprocess.Popen
    with mock.patch(
        "subprocess.Popen", lambda arguments, **options: create_process(arguments, stdin=listener, **options)
    ):
        node.start()


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    if USES_RESTART:
        owner.kill()
        listener = socket.create_server((owner.ip, API_PORT))
        start_with_listener(owner, listener)
        wait_until(owner.is_ready, 20, "the restart")
    acknowledged_versions = {}
    for index in range(ROUND_COUNT):
        path, row = f"/v1/instances/web-{index}", {"app": "web", "address": f"127.0.0.2:{8000 + index}"}
        if USES_RESTART and not IS_CONTROL:
            owner.kill(signal.SIGTERM)
            threading.Timer(0.3, start_with_listener, (owner, listener)).start()
        elif not IS_CONTROL:
            owner.pause()
            threading.Timer(0.4, owner.resume).start()
            time.sleep(0.05)
        try:
            owner.send_request("PUT", path, {**row, "state": "running"}, timeout_s=30 if IS_CONTROL else 0.2)
        except TimeoutError:
            pass
        status, body = owner.send_request("PUT", path, {**row, "state": "stopped"})
        if status == 200:
            acknowledged_versions[f"web-{index}"] = json.loads(body)["version"]
        time.sleep(0.6 if USES_RESTART else 0.1)
    time.sleep(2)
    assert acknowledged_versions
    routes = [
        route for route in peer.get_json("/v1/routes/web?limit=1000")["routes"] if route["id"] in acknowledged_versions
    ]
    examples = [
        f"{route['id']}: stop {acknowledged_versions[route['id']]}, route {route['version']}" for route in routes[:2]
    ]
report_result(
    bool(routes),
    f"the peer routes {len(routes)} of {len(acknowledged_versions)} instances whose stop was acknowledged last {examples}",
)
