"""An HTTP check never times out while its instance sends 1xx responses, so the row stays routed.

Promise (docs/health.md): an attempt that takes half the interval fails, and after two the row is `unhealthy`.
Trigger: a healthy instance starts to answer with an endless series of `100 Continue` and no final response.
One 103 of 100 KiB comes first, which enlarges the agent's read buffer. Another app's instance crashes 5 s later.
--control sends one `100 Continue` every 10 ms.
Expected: the route ends within 5 s, and the 20 healthy rows of another app get no verdict.
"""

# case: fixed K424

import contextlib
import multiprocessing
import socket
import threading
import time

from api_helpers import Instance
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import sample_values

INTERIM_RESPONSE = b"HTTP/1.1 100 Continue\r\n\r\n"
CHECK = {"type": "http", "path": "/"}
context = multiprocessing.get_context("fork")
fault_event = context.Event()


def answer_check(connection):
    with contextlib.suppress(OSError), connection:
        connection.recv(4096)
        if fault_event.is_set():
            connection.sendall(b"HTTP/1.1 103 Early Hints\r\nlink: " + b"x" * (100 << 10) + b"\r\n\r\n")
        while fault_event.is_set():
            connection.sendall(INTERIM_RESPONSE * (1 if IS_CONTROL else 40_000))
            if IS_CONTROL:
                time.sleep(0.01)
        connection.sendall(b"HTTP/1.1 200 OK\r\n\r\n")


def serve_checks(listener):
    while True:
        threading.Thread(target=answer_check, args=[listener.accept()[0]], daemon=True).start()


context.Process(target=serve_checks, args=[socket.create_server(("127.0.0.2", 8080))], daemon=True).start()
healthy, crashing = Instance("127.0.0.3", 8080), Instance("127.0.0.4", 8080)
with Fleet(1) as fleet:
    node = fleet.nodes[0]
    rows = [make_upsert(f"other-{index}", "other", address=healthy.address, check=CHECK) for index in range(20)]
    rows += [make_upsert("web-1", "web", check=CHECK)]
    node.commit_changes([*rows, make_upsert("third-1", "third", address=crashing.address, check=CHECK)])
    wait_until(lambda: [len(node.get_route_ids(app)) for app in ("web", "other", "third")] == [1, 20, 1], 10)
    fault_event.set()
    threading.Timer(5, crashing.close).start()
    samples = sample_values(lambda: [len(node.get_route_ids(app)) for app in ("web", "other", "third")], 25)
end_time_s = next((time_s for time_s, counts in samples if counts[0] == 0), None)
report_result(
    end_time_s is None or end_time_s > 5 or any(counts[1] < 20 for _, counts in samples),
    f"routes of [the faulty app, a healthy app, an app that crashes at 5 s] over 25 s: {samples[:12]}",
)
