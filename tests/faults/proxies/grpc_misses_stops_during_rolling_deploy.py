"""gRPC calls stopped instances for as long as a rolling deploy lasts, although every instance answers promptly.

Promise (P6, docs/guarantees.md): an xDS client follows a stop within 1.4 s. docs/xds.md excepts only an instance that does
not answer, with the remedy to write `running` once it listens.
Trigger: no fault. An app of 20 instances has one replaced every 100 ms, for 10 s. Each listens before it is written, and
its handshake takes 300 ms, as two round trips between regions do. Stopped processes still serve their connections.
Expected: no call reaches an instance over 1.4 s after its stop. Got: all calls go to the first 20 until the deploy ends.
gRPC adopts a locality's new endpoint list only once all of its connections are established, and each update replaces that list.
--control replaces one every 500 ms.
"""

# case: fixed timed K130

import contextlib
import socket
import sys
import threading
import time

from connectors_support import APP, create_fleet, record_grpc_load, send_grpc_call, start_backend, start_grpc_client
from harness import make_upsert, report_result, wait_until

INSTANCE_COUNT, HANDSHAKE_DELAY_S, DURATION_S, MAX_DELAY_S = 20, 0.3, 10, 1.4
INTERVAL_S = 0.5 if "--control" in sys.argv else 0.1


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            destination.sendall(data)


def relay_connection(downstream: socket.socket) -> None:
    time.sleep(HANDSHAKE_DELAY_S)
    upstream = socket.create_connection((downstream.getsockname()[0], 9000))
    threading.Thread(target=copy_stream, args=(upstream, downstream), daemon=True).start()
    copy_stream(downstream, upstream)


def accept_connections(listener: socket.socket) -> None:
    while True:
        threading.Thread(target=relay_connection, args=(listener.accept()[0],), daemon=True).start()


def make_change(index: int, state: str = "running") -> dict:
    return make_upsert(f"i{index}", APP, state, address=f"127.2.0.{index + 1}:9100")


with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    threading.Thread(target=accept_connections, args=(socket.create_server(("", 9100)),), daemon=True).start()
    node.commit_changes([make_change(index) for index in range(INSTANCE_COUNT)])
    client = start_grpc_client()
    wait_until(lambda: send_grpc_call(client).status == 200, 20, "gRPC calls an instance")
    stop_times = {}
    with record_grpc_load(client) as responses:
        for index in range(round(DURATION_S / INTERVAL_S)):
            node.commit_changes([make_change(index + INSTANCE_COUNT), make_change(index, "stopped")])
            stop_times[f"127.2.0.{index + 1}:9000"] = time.monotonic()
            time.sleep(INTERVAL_S)
    delays = [response.start_time - stop_times.get(response.body, response.start_time) for response in responses]
    late_count = sum(delay > MAX_DELAY_S for delay in delays)
    report_result(
        late_count > 0,
        f"{late_count} of {len(delays)} calls were late; the latest was {max(delays):.1f} s after the stop",
    )
