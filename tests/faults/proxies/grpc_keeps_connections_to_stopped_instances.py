"""A gRPC client keeps a connection to every instance that has stopped, and dials its address again when that closes.

Promise (P6, docs/proxies.md): once its agent has seen a stop, a proxy leaves the instance alone, and it fails no
request in plain use.
Trigger: an app of 50 instances is deployed 30 times, each time to new addresses. The client has the usual limit of
1,024 descriptors. A stopped instance's address still accepts connections, as when another app has taken it.
Expected: no call fails, and the client's descriptors stay in proportion to the running instances.
--control deploys twice.
"""

# case: fixed K67

import os
import resource
import sys
import time

from connectors_support import (
    create_fleet,
    record_grpc_load,
    send_grpc_call,
    start_backend,
    start_grpc_client,
    write_instances,
)
from harness import report_result, wait_until

INSTANCE_COUNT = 50
deploy_count = 2 if "--control" in sys.argv else 30

with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    indexes = range(INSTANCE_COUNT)
    write_instances(node, indexes)
    client = start_grpc_client()
    resource.prlimit(client.pid, resource.RLIMIT_NOFILE, (1024, 1024))
    wait_until(lambda: send_grpc_call(client).status == 200, 20, "gRPC calls an instance")
    with record_grpc_load(client, 0.01) as responses:
        for _ in range(deploy_count):
            previous_indexes, indexes = indexes, range(indexes.stop, indexes.stop + INSTANCE_COUNT)
            for offset in range(0, INSTANCE_COUNT, 10):
                write_instances(node, indexes[offset : offset + 10])
                time.sleep(0.1)
                write_instances(node, previous_indexes[offset : offset + 10], "stopped")
                time.sleep(0.1)
        time.sleep(3)
        descriptor_count = len(os.listdir(f"/proc/{client.pid}/fd"))
    failures = [response.body for response in responses if response.status != 200]
    report_result(
        bool(failures),
        f"{descriptor_count} descriptors; {len(failures)} of {len(responses)} calls failed: {failures[:1]}",
    )
