"""After its instances refused connections for 0.6 s, the Caddy example fails requests for about 2 s although they accept again.

Promise (docs/proxies.md): with the examples' settings, a proxy does not fail requests although a healthy instance exists.
Trigger: an app has one instance. Under load it refuses connections for 0.6 s, as during a restart of its process.
Expected: every request that starts 0.3 s or more after the refusals have ended gets 200.
--control leaves out the refusals. The optional argument is another proxy: haproxy, nginx or envoy.
"""

# case: fixed timed K196
# case: fixed timed K196 -- nginx

import sys
import time

from connectors_support import (
    PROXY_PORTS,
    count_failures,
    create_fleet,
    record_load,
    start_backend,
    start_proxy,
    write_instances,
)
from harness import report_result, run_nft

proxy_name = next((argument for argument in sys.argv if argument in PROXY_PORTS), "caddy")
with create_fleet(["nrt"]) as fleet:
    start_backend()
    write_instances(fleet.nodes[0], [0])
    start_proxy(fleet, proxy_name)
    with record_load(proxy_name, 8, 0.01, path="/close") as responses:
        time.sleep(1)
        if "--control" not in sys.argv:
            run_nft("add rule ip faults input tcp dport 9000 tcp flags syn reject with tcp reset")
        time.sleep(0.6)
        fleet.heal_network()
        recovery_time = time.monotonic()
        time.sleep(5)
    later = [response for response in responses if response.start_time > recovery_time + 0.3]
    failure_times = [response.start_time - recovery_time for response in later if response.status != 200]
    report_result(
        bool(failure_times),
        f"{proxy_name}: failures by status {count_failures(later)}; "
        f"the last began {max(failure_times, default=0):.1f} s after the recovery",
    )
