"""The nginx example sends requests to an app's last instance for up to 2 s after its stop.

Promise (docs/guarantees.md): a DNS proxy follows stops at most 1.4 s after its agent.
Trigger: the only instance stops just after nginx has resolved it.
Got: up to 2 s, through the fallback upstream, whose `valid=1s` resolves every 2 s.
--control uses HAProxy.
"""

# case: fixed timed K67

import sys
import time

from connectors_support import create_fleet, get_address, record_load, start_backend, start_proxy, write_instances
from harness import report_result, wait_until

MAX_DELAY_S = 1.4
proxy_name = "haproxy" if "--control" in sys.argv else "nginx"

with create_fleet(["nrt"]) as fleet:
    node, delays = fleet.nodes[0], []
    start_backend()
    start_proxy(fleet, proxy_name, waits_for_route=False)
    with record_load(proxy_name, 1, 0.01) as responses:
        for index in range(4):
            write_instances(node, [index])
            wait_until(lambda: responses and responses[-1].body == get_address(index), 30, "the instance is routed")
            write_instances(node, [index], "stopped")
            stop_time = time.monotonic()
            time.sleep(3)
            last_time = max(response.start_time for response in responses if response.body == get_address(index))
            delays.append(last_time - stop_time)
    report_result(max(delays) > MAX_DELAY_S, f"{proxy_name} followed the stops after at most {max(delays):.2f} s")
