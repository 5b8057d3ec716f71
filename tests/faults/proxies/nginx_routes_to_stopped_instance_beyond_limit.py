"""The nginx example sends requests to a stopped instance for 2 s, and for 3 s if the app is large.

Promise: with the example settings, a DNS proxy follows stops at most 1.4 s after its agent (docs/guarantees.md, the
limit on P6).
Trigger: plain stops, at times that are spread over nginx's refresh period.
Expected: no request that starts over 1.4 s after the local agent has shown a stop reaches that instance.
Got: up to 2.0 s. nginx counts `valid=1s` in whole seconds and adds one, so it resolves every 2 s.
--large uses 250 instances and gets up to 3 s. --control runs the same stops through the HAProxy example.
"""

# case: fixed timed K67
# case: fixed timed K67 -- --large

import sys
import time

from connectors_support import APP, create_fleet, get_address, record_load, start_backend, start_proxy, write_instances
from harness import report_result, wait_until

MAX_DELAY_S = 1.4
STOP_COUNT = 24
STOP_INTERVAL_S = 0.43
proxy_name = "haproxy" if "--control" in sys.argv else "nginx"
instance_count = 250 if "--large" in sys.argv else STOP_COUNT + 2

with create_fleet(["nrt", "nrt"]) as fleet:
    observer, owner = fleet.nodes
    start_backend()
    write_instances(owner, range(instance_count))
    wait_until(lambda: observer.get_route_ids(APP), 10, "the instances are routed")
    start_proxy(fleet, proxy_name)
    stop_times = {}
    with record_load(proxy_name, interval_s=0.001) as responses:
        time.sleep(2)
        for index in range(STOP_COUNT):
            write_instances(owner, [index], "stopped")
            wait_until(
                lambda: not observer.get_json(f"/v1/routes/{APP}?id=i{index}")["routes"], 10, "the stop is shown"
            )
            stop_times[get_address(index)] = time.monotonic()
            time.sleep(STOP_INTERVAL_S)
        time.sleep(4)
    last_request_times = {response.body: response.start_time for response in sorted(responses)}
    delays = [last_request_times.get(address, stop_time) - stop_time for address, stop_time in stop_times.items()]
    late_count = sum(delay > MAX_DELAY_S for delay in delays)
    report_result(
        late_count > 0,
        f"{proxy_name} followed {late_count} of {STOP_COUNT} stops later than {MAX_DELAY_S} s; "
        f"the longest delay was {max(delays):.2f} s",
    )
