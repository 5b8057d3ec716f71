"""A gRPC client calls stopped instances for many seconds if the instances of a large app have distinct weights.

Promise: PROXY-1 (docs/proxies.md#limits-of-grpc: with the example's options a stop takes up to 3 s), within the bound
of 1,000 endpoints of XDS-5.
Trigger: 800 instances have distinct weights, as when those follow their load. Eight stop, at two a second, and then ten
heavy ones. No fault.
Expected: no call that starts 3 s later reaches one of the ten.
Got: calls do for 5 to 7 s, while the client is busy with the earlier updates.
Cause: crates/zroute-xds/src/resources.rs:151 makes one locality for each weight, and gRPC's time for an update is
superlinear in the localities. It acknowledges an update before it applies it, so two a second accumulate.
--control gives the 800 one weight. The verdict also requires 3 s of the client's CPU time, so load cannot cause it.
The Python interpreter needs grpcio.
"""

# case: open K1127

import time

from connectors_support import APP, create_fleet, get_address, record_grpc_load, start_backend, start_grpc_client
from harness import IS_CONTROL, make_upsert, report_result, wait_until

INSTANCE_COUNT, MAX_DELAY_S = 800, 3
HEAVY_ADDRESSES = [get_address(INSTANCE_COUNT + index) for index in range(10)]


def write_heavy_instances(state: str) -> None:
    rows = enumerate(HEAVY_ADDRESSES)
    node.commit_changes([make_upsert(f"h{index}", APP, state, address=value, weight=65535) for index, value in rows])


def read_client_cpu_time() -> float:
    return time.clock_gettime(~client.pid << 3 | 2)


def is_client_idle() -> bool:
    start_cpu_time = read_client_cpu_time()
    time.sleep(1)
    return read_client_cpu_time() - start_cpu_time < 0.1


def has_followed_stop() -> bool:
    latest = responses[-20:]
    return all(call.start_time > stop_time and call.status == 200 for call in latest) and not any(
        call.body in HEAVY_ADDRESSES for call in latest
    )


with create_fleet(["nrt"]) as fleet:
    (node,) = fleet.nodes
    start_backend()
    write_heavy_instances("running")
    node.commit_changes(
        [
            make_upsert(f"i{index}", APP, address=get_address(index), weight=400 if IS_CONTROL else index + 1)
            for index in range(INSTANCE_COUNT)
        ]
    )
    client = start_grpc_client()
    with record_grpc_load(client, interval_s=0.03) as responses:
        wait_until(lambda: responses and responses[-1].body in HEAVY_ADDRESSES and is_client_idle(), 120, "the start")
        for index in range(8):
            node.commit_changes([make_upsert(f"i{index}", APP, "stopped")])
            time.sleep(0.5)
        write_heavy_instances("stopped")
        stop_time, stop_cpu_time = time.monotonic(), read_client_cpu_time()
        wait_until(has_followed_stop, 180, "the client follows the stop")
        cpu_time_s = read_client_cpu_time() - stop_cpu_time

delay_s = max(call.start_time for call in responses if call.body in HEAVY_ADDRESSES) - stop_time
report_result(
    min(delay_s, cpu_time_s) > MAX_DELAY_S,
    f"a stopped instance was called after {delay_s:.1f} s, in which the client used {cpu_time_s:.1f} s of CPU time",
)
