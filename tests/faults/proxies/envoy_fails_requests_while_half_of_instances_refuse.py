"""The Envoy example answers 503 while one of an app's two servers fails, although the other's instances are healthy.

Promise (docs/proxies.md): with the examples' settings, a proxy does not fail requests although a healthy instance exists.
Trigger: an app has 16 instances in one region. The eight of one server refuse connections while their rows stay routed.
Expected: every request gets 200. Got: 503 for about 7% of them. xDS sorts endpoints by address, so one server's are
adjacent in Envoy's round robin, `num_retries: 5` ends within them, and nothing marks an instance as failed.
--control leaves out the refusals. The optional argument is another proxy: haproxy, nginx or caddy.
"""

# case: fixed K252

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

proxy_name = next((argument for argument in sys.argv if argument in PROXY_PORTS), "envoy")
with create_fleet(["nrt", "nrt"]) as fleet:
    start_backend()
    write_instances(fleet.nodes[1], range(8))
    write_instances(fleet.nodes[0], range(8, 16))
    time.sleep(1)
    if "--control" not in sys.argv:
        run_nft("add rule ip faults input ip daddr 127.2.0.1-127.2.0.8 tcp dport 9000 reject with tcp reset")
    start_proxy(fleet, proxy_name)
    with record_load(proxy_name, client_count=1, interval_s=0.01) as responses:
        time.sleep(6)
    failures = count_failures(responses)
    report_result(bool(failures), f"{proxy_name}: failures by status among {len(responses)} requests: {failures}")
