"""gRPC calls an instance again long after its stop, when another instance with the same weight starts.

Promise (P6, docs/guarantees.md): once a server has shown a stop, it never routes to the instance; an xDS client follows
within 1.4 s.
Trigger: no fault. Beside an instance of weight 100, a canary of weight 50 is stopped, and the client stops calling it.
Its process still serves its connections. 5 s later the next canary of weight 50 starts at another address. It is healthy,
and its handshake takes 200 ms, as between two regions.
Expected: no further call reaches the stopped canary. Got: calls do, during that handshake. The agent reuses the locality
`weight-50`, and gRPC keeps a removed locality with its endpoints for 15 minutes.
--control gives the second canary the weight 51. --no-delay leaves out the handshake's delay.
"""

# case: fixed timed K131

import socket
import sys
import threading
import time

from connectors_support import (
    APP,
    create_fleet,
    get_address,
    record_grpc_load,
    send_grpc_call,
    start_backend,
    start_grpc_client,
    write_instances,
)
from harness import make_upsert, report_result, wait_until

HANDSHAKE_DELAY_S = 0 if "--no-delay" in sys.argv else 0.2


def copy_stream(source: socket.socket, destination: socket.socket) -> None:
    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while data := source.recv(65536):
        destination.sendall(data)


def relay_connection(listener: socket.socket) -> None:
    downstream = listener.accept()[0]
    time.sleep(HANDSHAKE_DELAY_S)
    upstream = socket.create_connection(("127.2.0.3", 9000))
    threading.Thread(target=copy_stream, args=(upstream, downstream), daemon=True).start()
    copy_stream(downstream, upstream)


with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    threading.Thread(target=relay_connection, args=(socket.create_server(("127.0.0.2", 9100)),), daemon=True).start()
    write_instances(node, [0])
    node.commit_changes([make_upsert("canary-1", APP, address=get_address(1), weight=50)])
    client = start_grpc_client()
    wait_until(lambda: send_grpc_call(client).body == get_address(1), 20, "gRPC calls the first canary")
    assert node.send_request("POST", "/v1/stop", {"ids": ["canary-1"]})[0] == 200
    time.sleep(2)
    with record_grpc_load(client, 0.001) as responses:
        time.sleep(3)
        assert {response.body for response in responses} == {get_address(0)}, "gRPC has not followed the stop"
        weight = 51 if "--control" in sys.argv else 50
        node.commit_changes([make_upsert("canary-2", APP, address="127.0.0.2:9100", weight=weight)])
        time.sleep(2)
    assert any(response.body == get_address(2) for response in responses), "gRPC has not called the second canary"
    stopped_count = sum(response.body == get_address(1) for response in responses)
    report_result(stopped_count > 0, f"{stopped_count} calls reached canary-1, 5 s after its stop")
