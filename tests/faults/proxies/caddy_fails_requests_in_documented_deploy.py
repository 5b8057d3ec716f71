"""The Caddy example answers 502 during the six-step replacement of docs/deployment.md, with no fault.

Promise: the replacement loses no request (docs/deployment.md), and the example fails no request while a healthy
instance exists (docs/proxies.md).
Trigger: an instance is written as `draining` while its successor runs. Both accept connections throughout, and close
each after one response.
Expected: every request gets 200.
Got: 502 "lookup HASH.nrt.checkout.zroute.internal: no such host" for up to 250 ms after each drain. Caddy keeps the SRV
answer for 250 ms but resolves the target for every new connection, and the agent answers NXDOMAIN for the target of a
draining instance.
--control leaves out the drain.
"""

# case: fixed timed K68

import sys

from connectors_support import (
    APP,
    count_failures,
    create_fleet,
    record_load,
    start_backend,
    start_proxy,
    wait_for_dns_proxies,
    write_instances,
)
from harness import report_result, wait_until

REPLACEMENT_COUNT = 6

with create_fleet(["nrt", "nrt"]) as fleet:
    observer, owner = fleet.nodes
    start_backend()
    write_instances(owner, [0])
    wait_until(lambda: observer.get_route_ids(APP), 10, "the first instance is routed")
    start_proxy(fleet, "caddy")
    with record_load("caddy", client_count=16, path="/close") as responses:
        for index in range(REPLACEMENT_COUNT):
            write_instances(owner, [index + 1], "starting")
            write_instances(owner, [index + 1], "running")
            wait_for_dns_proxies(owner)
            if "--control" not in sys.argv:
                write_instances(owner, [index], "draining")
                wait_for_dns_proxies(owner)
                write_instances(owner, [index], "stopped")
    failures = count_failures(responses)
    lookup_error_count = (fleet.directory / "caddy.log").read_text().count("no such host")
    report_result(
        bool(failures),
        f"failures by status {failures} in {len(responses)} requests and {REPLACEMENT_COUNT} "
        f"replacements; Caddy logged 'no such host' {lookup_error_count} times",
    )
