"""When an app grows past 512 instances in a region, the SRV targets of its running instances get NXDOMAIN, and Caddy
fails requests.

Promise: a name with a route gets NOERROR, and NXDOMAIN without an extended error is fresh (docs/dns.md). The example
fails no request while a healthy instance exists (docs/proxies.md).
Trigger: no fault and no stop. One transaction scales an app from 10 to 1,000 instances.
Expected: the ten targets that the agent gave a moment before still resolve, and every request gets 200.
Got: about half of them get NXDOMAIN, since a target without an ID is searched among 512 instances only.
--control scales to 500.
"""

# case: fixed K68

import subprocess
import sys
import time

from connectors_support import (
    APP,
    count_failures,
    create_fleet,
    record_load,
    start_backend,
    start_proxy,
    write_instances,
)
from harness import report_result, wait_until

INITIAL_COUNT = 10
final_count = 500 if "--control" in sys.argv else 1000


def query_dns(name: str, record_type: str) -> list[str]:
    return subprocess.check_output(
        ["dig", "@127.0.0.1", "-p", "8600", "+short", name, record_type], text=True
    ).splitlines()


with create_fleet(["nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, range(INITIAL_COUNT))
    targets = [record.split()[3] for record in query_dns(f"_http._tcp.{APP}.zroute.internal", "SRV")]
    assert len(targets) == INITIAL_COUNT and all(query_dns(target, "A") for target in targets)
    start_proxy(fleet, "caddy")
    with record_load("caddy", client_count=16, path="/close") as responses:
        wait_until(lambda: len(responses) > 100, 10, "the load runs")
        write_instances(node, range(INITIAL_COUNT, final_count))
        unresolved_count = sum(not query_dns(target, "A") for target in targets)
        time.sleep(1)
    failures = count_failures(responses)
    report_result(
        bool(unresolved_count or failures),
        f"{unresolved_count} of {INITIAL_COUNT} running targets did not resolve; "
        f"Caddy's failures by status: {failures} of {len(responses)}",
    )
