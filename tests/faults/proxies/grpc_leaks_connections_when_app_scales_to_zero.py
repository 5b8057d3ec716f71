"""Each time an app scales to zero and back, a gRPC client keeps a connection to every instance, until its calls fail.

Promise: PROXY-2, and that of tests/faults/proxies/grpc_keeps_connections_to_stopped_instances.py: a client fails no
request in plain use, and its descriptors stay in proportion to the running instances. Only the journal names this cost.
Trigger: the 100 instances of an app are suspended and started again 12 times within 15 minutes. A frozen instance
closes no connection. The client has the usual limit of 1,024 descriptors. No fault.
Expected: after each start, calls succeed and reach all instances.
Got: 100 more descriptors after each start, and then all calls fail although every instance runs.
Cause: crates/zroute-xds/src/assignments.rs:101 names the returning locality anew, and endpoints.rs:36 its endpoints.
gRPC retains each removed locality with its connections for 15 minutes.
--control leaves one instance running, so the locality stays.
The Python interpreter needs grpcio.
"""

# case: open K1129

import os
import resource
import time

from connectors_support import create_fleet, send_grpc_call, start_backend, start_grpc_client, write_instances
from harness import IS_CONTROL, report_result
from polling import is_true_within

INSTANCE_COUNT, CYCLE_COUNT = 100, 12

with create_fleet(["nrt"]) as fleet:
    (node,) = fleet.nodes
    start_backend()
    client = start_grpc_client()
    resource.prlimit(client.pid, resource.RLIMIT_NOFILE, (1024, 1024))
    descriptor_counts = []
    for _ in range(CYCLE_COUNT):
        write_instances(node, range(INSTANCE_COUNT))
        is_served = is_true_within(lambda: send_grpc_call(client).status == 200, 10)
        time.sleep(1.1)
        descriptor_counts.append(len(os.listdir(f"/proc/{client.pid}/fd")))
        if not is_served:
            assert descriptor_counts[-1] > 1000, "calls fail below the descriptor limit"
            report_result(True, f"descriptors: {descriptor_counts}; {send_grpc_call(client).body[:300]}")
        write_instances(node, range(int(IS_CONTROL), INSTANCE_COUNT), "suspended")
        time.sleep(1.1)

report_result(False, f"descriptors: {descriptor_counts}")
