"""A first check that is in progress when its row gets another app makes the new app routable, although nothing listens.

Promise (docs/concepts.md, docs/health.md): a checked row that gets another app is `unhealthy` until its first check,
run at once, passes.
Trigger: no fault. The first HTTP check of a row takes 1 s. Meanwhile the instance closes its listening socket, and the
row is written with another app, whose process does not listen yet. The previous process then answers the check.
Expected: the new app has no route. Got: a fresh route on a peer, until the next check (the interval is 60 s).
--control also changes the check's path, which replaces the check.
"""

# case: fixed K115

import socket
import sys
import time

from harness import Fleet, make_upsert, report_result


def write_row(app: str, path: str) -> None:
    owner.commit_changes([make_upsert("slot-1", app, check={"type": "http", "path": path, "interval_seconds": 60})])


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    with socket.create_server(("127.0.0.2", 8080)) as listener:
        listener.settimeout(10)
        write_row("checkout", "/health")
        connection = listener.accept()[0]
    connection.recv(4096)
    write_row("search", "/ready" if "--control" in sys.argv else "/health")
    time.sleep(1)
    connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
    connection.close()
    time.sleep(5)
    route_ids = peer.get_route_ids("search")
    report_result(
        bool(route_ids), f"6 s after the write, with nothing listening, search has the fresh routes {route_ids}"
    )
