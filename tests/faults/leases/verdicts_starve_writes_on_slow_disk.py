"""On a slow disk, a stream of verdicts makes the owner abandon the same write without end, so no write or stop commits.

Promise: a stalled disk costs time, and an abandoned write is repeated (docs/guarantees.md, docs/health.md); one update
blocks no other (P5).
Trigger: each fsync takes 1.5 s. One transaction changes the weight of 160 checked rows, of which four crash each
second. A second client stops an unrelated row.
Expected: both writes are acknowledged after a few fsyncs. Got: neither is until the verdicts end, and the stopped row
stays routed.
--control leaves the crashes out.
"""

# case: fixed K51

import socket
import subprocess
import sys
import threading
import time

from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until

ROW_COUNT = 160
replies = {}


def send_write(name, changes):
    start_time = time.monotonic()
    try:
        status = owner.send_request("POST", "/v1/transactions", {"changes": changes}, timeout_s=120)[0]
        replies[name] = (status, round(time.monotonic() - start_time, 1))
    except REQUEST_ERRORS:
        pass


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    ports = range(9000, 9000 + ROW_COUNT)
    listeners = [socket.create_server(("127.0.0.2", port), backlog=1000) for port in ports]
    rows = [make_upsert(f"web-{port}", "web", address=f"127.0.0.2:{port}", check={"type": "tcp"}) for port in ports]
    owner.commit_changes([*rows, make_upsert("db-1", "db")])
    wait_until(lambda: sum(row["routable"] for row in peer.get_rows().values()) > ROW_COUNT, 10, "the routes arrive")
    options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
    injection = "inject=fsync,fdatasync:delay_enter=1500ms"
    tracer = subprocess.Popen(["strace", *options, "-e", injection, "-p", str(owner.process.pid)])
    time.sleep(1)
    writes = {"update": [{**row, "weight": 1} for row in rows], "stop": [make_upsert("db-1", "db", "stopped")]}
    for index, listener in enumerate(listeners):
        if "--control" not in sys.argv:
            listener.close()
        if name := {8: "update", 16: "stop"}.get(index):
            threading.Thread(target=send_write, args=(name, writes[name]), daemon=True).start()
        if len(replies) == 2:
            break
        time.sleep(0.25)
    abandoned_count = owner.log_path.read_text().count("a log write is stalled")
    has_bug = "stop" not in replies
    message = (
        f"replies (status, seconds): {replies}; abandoned {abandoned_count} times; db routes {peer.get_route_ids('db')}"
    )
    tracer.kill()
report_result(has_bug, message)
