"""HAProxy keeps routing to an instance that its agent lists as stopped, for as long as an unrelated owner is masked.

Promise: P6; docs/guarantees.md, a DNS proxy follows a stop at most 1.4 s later.
Trigger: an owner of another app does not fit in the observer's tmpfs. The operator stops the agent and deletes the
table, as docs/storage.md advises. The app's only instance stops meanwhile. With --keep-table nothing is deleted: the
agent is killed just after it has shown the stop, before HAProxy's next query.
Expected: no request reaches the instance 3 s after the restarted agent lists it as stopped.
Got: DNS answers SERVFAIL, and every request reaches it.
--control leaves the restart out. --delete deletes the row instead. It needs haproxy and dig.
"""

# case: fixed K65
# case: fixed K65 -- --keep-table
# case: fixed K65 -- --delete

import http.client
import http.server
import os
import re
import signal
import subprocess
import sys
import threading
import time

from disks import mount_tmpfs
from harness import IS_CONTROL, SOURCE_DIRECTORY, Fleet, make_upsert, report_result, wait_until
from inspection import get_states
from lifecycle import try_restart_node


class Backend(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response_only(204)
        self.end_headers()


def reaches_instance() -> bool:
    connection = http.client.HTTPConnection("127.0.0.1", 8080, timeout=5)
    connection.request("GET", "/")
    return connection.getresponse().status == 204


backend = http.server.ThreadingHTTPServer(("127.0.0.2", 8080), Backend)
backend.handle_error = lambda *_: None
threading.Thread(target=backend.serve_forever, daemon=True).start()
fleet = Fleet(3)
observer, owner, large_owner = fleet.nodes
observer.extra_arguments += ["--dns-addr", "127.0.0.1:8600"]
observer.table_path = mount_tmpfs(fleet.directory / "shm", "16m") / "table"
with fleet:
    owner.commit_changes([make_upsert("web-1", "checkout")])
    subprocess.Popen(["haproxy", "-f", SOURCE_DIRECTORY / "examples/haproxy/haproxy.cfg"], stderr=subprocess.DEVNULL)
    wait_until(reaches_instance, 20, "HAProxy routes a request")
    large_owner.commit_changes(
        [make_upsert(f"job-{index}", "job", metadata={"token": os.urandom(480).hex()}) for index in range(20_000)]
    )
    wait_until(lambda: observer.get_json("/v1/status")["masked_count"], 20, "the large owner is masked")
    keeps_table = "--keep-table" in sys.argv
    if not IS_CONTROL and not keeps_table:
        observer.kill(signal.SIGTERM)
        observer.table_path.unlink()
    deletes_row = "--delete" in sys.argv
    stop = make_upsert("web-1", "checkout", "stopped")
    owner.commit_changes([{"op": "delete", "id": "web-1"} if deletes_row else stop])
    if keeps_table:
        wait_until(lambda: not observer.get_route_ids("checkout"), 10, "the stop arrives")
    if not IS_CONTROL:
        assert try_restart_node(observer)
    expected_states = {} if deletes_row else {"web-1": "stopped"}
    wait_until(lambda: get_states(observer, "checkout") == expected_states, 20, "the observer lists the stop")
    time.sleep(3)
    reached_count = 0
    for _ in range(100):
        reached_count += reaches_instance()
        time.sleep(0.15)
    response = subprocess.check_output(
        ["dig", "@127.0.0.1", "-p8600", "SRV", "_http._tcp.checkout.zroute.internal"], text=True
    )
    response_code = re.search(r"status: (\w+)", response)[1]
    report_result(
        reached_count > 0,
        f"{reached_count} of 100 requests reached the stopped instance after 3 to 18 s; DNS gives {response_code}",
    )
