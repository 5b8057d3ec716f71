"""After an established instance has crashed, gRPC misses the stops of the others for 20 s.

Promise (P6, docs/guarantees.md): an xDS client follows a stop within 1.4 s. docs/xds.md excepts only an endpoint's first connection.
Trigger: i1's connection is reset and further attempts get no answer, as when its VM has gone. Then i0 is written as
`stopped`; its process still serves its connections.
Expected: no call reaches i0 from 2 s after its stop. Got: calls do, until the attempt to reconnect to i1 times out.
--control makes i1 refuse connections.
"""

# case: fixed timed K67

import sys
import time

from connectors_support import (
    create_fleet,
    get_address,
    record_grpc_load,
    send_grpc_call,
    start_backend,
    start_grpc_client,
    write_instances,
)
from harness import report_result, run_nft, wait_until

with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, range(3))
    client = start_grpc_client()
    wait_until(lambda: send_grpc_call(client).body == get_address(1), 20, "gRPC calls i1")
    if "--control" not in sys.argv:
        run_nft("add rule ip faults input ip daddr 127.2.0.2 tcp flags syn drop")
    run_nft("add rule ip faults input ip daddr 127.2.0.2 tcp dport 9000 reject with tcp reset")
    with record_grpc_load(client):
        time.sleep(2)
    write_instances(node, [0], "stopped")
    time.sleep(2)
    with record_grpc_load(client) as responses:
        time.sleep(2)
    stopped_count = sum(response.body == get_address(0) for response in responses)
    report_result(stopped_count > 0, f"{stopped_count} of {len(responses)} calls reached i0, 2 to 4 s after its stop")
