"""Envoy answers 504 after three of its six attempts, although a healthy instance exists.

Promise (docs/proxies.md, examples/envoy/envoy.yaml): the example fails no request while a healthy instance exists.
Trigger: four of five instances drop all packets while their rows stay routed, as paused VMs without a check do.
Expected: each request reaches a healthy instance, as with HAProxy and nginx. Got: 504 after 15 s. The agent's cluster has no
`connect_timeout`, so an attempt takes Envoy's default of 5 s, and three use up the default route timeout.
--control makes those instances refuse connections.
"""

# case: fixed K137

import http.client
import sys
import time

from connectors_support import PROXY_PORTS, create_fleet, send_request, start_backend, start_proxy, write_instances
from harness import report_result, run_nft

with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    action = "reject with tcp reset" if "--control" in sys.argv else "drop"
    run_nft(f"add rule ip faults input ip daddr 127.2.0.1-127.2.0.4 tcp dport 9000 {action}")
    write_instances(node, [4])
    start_proxy(fleet, "envoy")
    write_instances(node, range(4))
    time.sleep(1)
    # After a request has reached the healthy instance, the round robin of its worker continues with all others.
    connection = http.client.HTTPConnection("127.0.0.1", PROXY_PORTS["envoy"], timeout=30)
    statuses = [send_request(connection).status for _ in range(2)]
    report_result(statuses != [200, 200], f"the statuses of two requests were {statuses}")
