"""nginx answers 502 instead of retrying if the app's routes change while it waits for a connection.

Promise (docs/proxies.md, examples/nginx/nginx.conf): the example fails no request while a healthy instance exists.
Trigger: four of eight instances drop all packets, as on a server that has just died. Other instances start meanwhile.
Expected: each request that times out is sent to a healthy instance. Got: 502, "no live upstreams", since nginx ends the
retries of a request once a DNS answer has changed the upstream's servers.
--control starts no instance.
"""

# case: fixed K119

import sys
import time

from connectors_support import count_failures, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import report_result, run_nft

with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, range(8))
    # The drop precedes the start, since a request on a pooled connection would wait for proxy_read_timeout.
    run_nft("add rule ip faults input ip daddr 127.2.0.1-127.2.0.4 drop")
    start_proxy(fleet, "nginx")
    with record_load("nginx", client_count=8, interval_s=0.01) as responses:
        for index in range(8, 20):
            time.sleep(1.3)
            if "--control" not in sys.argv:
                write_instances(node, [index])
    failures = count_failures(responses)
    error_count = (fleet.directory / "nginx.log").read_text().count("no live upstreams")
    report_result(
        bool(failures), f"failures among {len(responses)} requests: {failures}; 'no live upstreams': {error_count}"
    )
