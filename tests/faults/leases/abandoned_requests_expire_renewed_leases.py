"""After a pause of the agent, the probes of abandoned writes keep a punctual renewal waiting until its lease has
expired.

Promise: a pause of up to 4 s changes no route (docs/guarantees.md) and ages leases by at most 200 ms (docs/health.md);
a renewal that waits in the agent counts.
Trigger: the API has a token. The agent is paused for about 2 s, in which 3,000 writes time out and close their
connections. One client renews a lease of 3 s every second, and waits for each reply.
Expected: the route stays. Got: the lease expires. Each closed connection holds the submission lock for a timer tick,
and the lease clock does not know of a small renewal that waits for that lock.
--control leaves the abandoned writes out. --keep-alive uses no token, and connections that have carried a request
before.
"""

# case: fixed K57
# case: fixed K57 -- --keep-alive

import http.client
import json
import resource
import sys
import threading
import time

from harness import API_PORT, Fleet, make_upsert, report_result, wait_until

TOKEN = "0123456789abcdef0123456789abcdef"
USES_KEEP_ALIVE = "--keep-alive" in sys.argv
stop_event, latencies = threading.Event(), []
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def send_change(connection, change):
    connection.request(
        "POST", "/v1/transactions", json.dumps({"changes": [change]}), {"Authorization": f"Bearer {TOKEN}"}
    )
    return connection


def create_connection():
    return http.client.HTTPConnection(owner.ip, API_PORT, timeout=60)


def renew_lease():
    start_time = time.monotonic()
    status = send_change(create_connection(), make_upsert("web-1", "web", ttl_seconds=3)).getresponse().status
    latencies.append(time.monotonic() - start_time)
    return status == 200


def run_renewals():
    while not stop_event.wait(1):
        renew_lease()


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    if not USES_KEEP_ALIVE:
        token_file = fleet.directory / "token"
        token_file.touch(mode=0o600)
        token_file.write_text(TOKEN)
        owner.kill()
        owner.extra_arguments += ["--api-token-file", token_file]
        owner.start()
    connections = [create_connection() for _ in range(0 if "--control" in sys.argv else 3000)]
    for connection in connections if USES_KEEP_ALIVE else []:
        send_change(connection, make_upsert("job-1", "job")).getresponse().read()
    wait_until(renew_lease, 20, "the owner accepts writes")
    threading.Thread(target=run_renewals, daemon=True).start()
    wait_until(lambda: peer.get_route_ids("web"), 5, "the route arrives")
    owner.pause()
    for connection in connections:
        send_change(connection, make_upsert("job-1", "job"))
    time.sleep(1.5)
    for connection in connections:
        connection.close()
    owner.resume()
    empty_count = 0
    for _ in range(100):
        empty_count += peer.get_route_ids("web") == []
        time.sleep(0.1)
    stop_event.set()
    report_result(
        empty_count > 0, f"fresh and empty for {empty_count / 10} s; the slowest renewal took {max(latencies):.1f} s"
    )
