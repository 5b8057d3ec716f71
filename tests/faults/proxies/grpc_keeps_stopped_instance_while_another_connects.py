"""While one instance of a region does not answer its connection attempt, the gRPC example misses the stops of the
others.

Promise: once a node has seen that an instance stopped, it never routes to it (P6); an xDS client follows within 1.4 s
(docs/guarantees.md).
Trigger: i0 and i1 are healthy. i2 is written as `running`, but packets to it are dropped, as for a VM whose network is
not up. Then i0 is written as `stopped`; its process has not yet closed its connections.
Expected: no call that starts over 1.4 s after the agent has shown the stop reaches i0.
Got: half of the calls do, until the attempt to reach i2 times out after 20 s. The round robin of grpcio 1.86 keeps its
previous endpoint list meanwhile, and the agent sends all instances of one region and weight as one locality.
--control drops no packets. --distinct-weights gives each instance its own weight, and so its own locality, to confirm
the cause. --default-timeout runs the client without the example's channel options.
"""

# case: fixed timed K67
# case: open-strict timed K67 -- --default-timeout

import sys
import time

from connectors_support import (
    APP,
    create_fleet,
    get_address,
    record_grpc_load,
    send_grpc_call,
    start_backend,
    start_grpc_client,
)
from harness import make_upsert, report_result, run_nft, wait_until

MAX_DELAY_S = 1.4


def write_instance(index: int, state: str) -> None:
    weight = 100 + index * ("--distinct-weights" in sys.argv)
    owner.commit_changes([make_upsert(f"i{index}", APP, state, address=get_address(index), weight=weight)])


with create_fleet(["nrt", "nrt"]) as fleet:
    observer, owner = fleet.nodes
    start_backend()
    client = start_grpc_client(has_options="--default-timeout" not in sys.argv)
    write_instance(0, "running")
    write_instance(1, "running")
    wait_until(lambda: send_grpc_call(client).body == get_address(1), 20, "gRPC calls i1")
    if "--control" not in sys.argv:
        run_nft(f"add rule ip faults input ip daddr {get_address(2).split(':')[0]} drop")
    with record_grpc_load(client, 0.02) as responses:
        write_instance(2, "running")
        time.sleep(1)
        write_instance(0, "stopped")
        wait_until(
            lambda: {"i0", "i1", "i2"} & set(observer.get_route_ids(APP) or []) == {"i1", "i2"}, 10, "the stop is shown"
        )
        stop_time = time.monotonic()
        time.sleep(23)
    delays = [response.start_time - stop_time for response in responses if response.body == get_address(0)]
    late_count = sum(delay > MAX_DELAY_S for delay in delays)
    report_result(
        late_count > 0, f"{late_count} late calls reached i0; its last call started {max(delays):.1f} s after the stop"
    )
