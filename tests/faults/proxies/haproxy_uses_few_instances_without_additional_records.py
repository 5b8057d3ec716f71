"""For an app of 101 to 124 instances in one region, the HAProxy example sends all requests to a few of them, down to
one.

Promise: the example routes to up to 64 nearest instances (examples/haproxy/haproxy.cfg), and has the settings without
which HAProxy "uses few of the instances" (docs/proxies.md).
Trigger: no fault. The app grows from 100 to 124 instances. Then HAProxy is started again three times.
Expected: about 64 instances get requests, as with 100 or 125.
Got: 1 to about 30 after the growth, and after some starts, for as long as the app has that size. In this range all SRV
records fit in 8,192 bytes, so the agent does not truncate, and leaves out nearly all of their addresses instead.
--control grows from 126 to 150 instances.
"""

# case: fixed K66

import sys
import time

from connectors_support import APP, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import report_result, wait_until

MIN_USED_COUNT = 48
initial_count = 126 if "--control" in sys.argv else 100
final_count = initial_count + 24


def count_used_instances() -> int:
    time.sleep(3)
    with record_load("haproxy") as responses:
        wait_until(lambda: len(responses) > 1000, 20, "1,000 responses")
    return len({response.body for response in responses if response.status == 200})


with create_fleet(["nrt", "nrt"]) as fleet:
    observer, owner = fleet.nodes
    start_backend()
    write_instances(owner, range(initial_count))
    wait_until(lambda: observer.get_route_ids(APP), 10, "the instances are routed")
    proxy = start_proxy(fleet, "haproxy")
    used_counts = [count_used_instances()]
    for index in range(initial_count, final_count):
        write_instances(owner, [index])
        time.sleep(0.4)
    used_counts.append(count_used_instances())
    for _ in range(3):
        proxy.kill()
        proxy.wait()
        proxy = start_proxy(fleet, "haproxy")
        used_counts.append(count_used_instances())
    report_result(
        min(used_counts) < MIN_USED_COUNT,
        f"HAProxy used {used_counts[0]} of {initial_count} instances, "
        f"{used_counts[1]} of {final_count} after the growth, and {used_counts[2:]} after its restarts",
    )
