"""A gRPC client falls ever further behind while a large app changes often.

Promise (docs/guarantees.md): an xDS client follows stops at most 1.4 s after its agent.
Trigger: ten of 1,000 instances are replaced each second.
Got: calls to a stopped instance for 8 s, since the client acknowledged updates faster than it applied them.
"""

# case: fixed exclusive K67

import time

from connectors_support import (
    create_fleet,
    get_address,
    record_grpc_load,
    start_backend,
    start_grpc_client,
    write_instances,
)
from harness import report_result, wait_until

MAX_DELAY_S = 1.4
INSTANCE_COUNT = 1000

with create_fleet(["nrt"]) as fleet:
    node, stop_times = fleet.nodes[0], {}
    start_backend()
    write_instances(node, range(INSTANCE_COUNT))
    with record_grpc_load(start_grpc_client(), 0.001) as responses:
        wait_until(lambda: sum(response.status == 200 for response in responses) > 1000, 60, "the load runs")
        for index in range(100):
            write_instances(node, [INSTANCE_COUNT + index])
            write_instances(node, [index], "stopped")
            stop_times[get_address(index)] = time.monotonic()
            time.sleep(0.1)
        time.sleep(3)
    delay_s = max(call.start_time - stop_times[call.body] for call in responses if call.body in stop_times)
    report_result(delay_s > MAX_DELAY_S, f"the last call to a stopped instance started {delay_s:.2f} s after its stop")
