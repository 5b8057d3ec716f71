"""The Caddy example answers 502 while some instances drop packets, although a healthy instance exists.

Promise (docs/proxies.md): with the examples' settings, a proxy does not fail requests although a healthy instance exists.
Trigger: under 32 clients, three of four instances drop connection attempts while their rows stay routed, as paused VMs
without a check do. With --half one of two does, under 128 clients.
Expected: every request gets 200. Got: 502 after 8.4 s. Each attempt takes the `dial_timeout` of 1 s, so `lb_try_duration 5s`
leaves 5 of the 31 attempts, and nothing marks an instance as failed.
--control makes those instances refuse connections.
"""

# case: fixed timed K196

import sys
import time

from connectors_support import count_failures, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import report_result, run_nft

instance_count, dropping_count, client_count = (2, 1, 128) if "--half" in sys.argv else (4, 3, 32)
action = "reject with tcp reset" if "--control" in sys.argv else "drop"
with create_fleet(["nrt"]) as fleet:
    start_backend()
    write_instances(fleet.nodes[0], range(instance_count))
    start_proxy(fleet, "caddy")
    with record_load("caddy", client_count, 0.01, path="/close") as responses:
        time.sleep(0.5)
        addresses = f"127.2.0.0-127.2.0.{dropping_count}"
        run_nft(f"add rule ip faults input ip daddr {addresses} tcp dport 9000 tcp flags syn {action}")
        time.sleep(12)
    failures = count_failures(responses)
    report_result(bool(failures), f"failures by status: {failures} of {len(responses)} requests")
