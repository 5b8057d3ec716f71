"""The Caddy example fails requests while one of two instances refuses connections, and HAProxy's when a whole region
does.

Promise: with the example settings a proxy fails no request while a healthy instance exists (docs/proxies.md). Caddy
tries another instance after a failed connection (docs/guarantees.md), and HAProxy fails over to the next region
(CHANGELOG.md).
Trigger: instances crash, and their rows are not yet changed. For Caddy one of two does, under 16 clients. With
--haproxy all 10 of the nearest region do, under one client, and the next region is healthy.
Expected: every request gets 200.
Got: Caddy answers 502 to about a tenth of them. Its three attempts share the round-robin counter with other requests,
and nothing marks the instance as failed. HAProxy answers 503 once for each event, since `retries 4` ends before the
region does.
--control leaves out the refusals. With --majority the app has only three instances, and two refuse Caddy.
"""

# case: fixed timed K70
# case: fixed timed K70 -- --haproxy
# case: fixed timed K70 -- --majority

import sys
import time

from connectors_support import (
    APP,
    count_failures,
    create_fleet,
    get_address,
    record_load,
    start_backend,
    start_proxy,
    write_instances,
)
from harness import report_result, run_nft, wait_until

EVENT_COUNT = 3
proxy_name, nearest_count, refusing_count, client_count = (
    ("haproxy", 10, 10, 1) if "--haproxy" in sys.argv else ("caddy", 2, 1, 16)
)
distant_indexes = [100, 101]
if "--majority" in sys.argv:
    nearest_count, refusing_count, client_count, distant_indexes = 3, 2, 128, []

with create_fleet(["nrt", "nrt", "syd"]) as fleet:
    observer, nearest_owner, distant_owner = fleet.nodes
    start_backend()
    write_instances(nearest_owner, range(nearest_count))
    if distant_indexes:
        write_instances(distant_owner, distant_indexes)
    route_count = nearest_count + len(distant_indexes)
    wait_until(lambda: len(observer.get_route_ids(APP) or []) == route_count, 10, "the instances are routed")
    start_proxy(fleet, proxy_name)
    refusing_ips = ", ".join(get_address(index).split(":")[0] for index in range(refusing_count))
    with record_load(proxy_name, client_count, path="/close") as responses:
        for _ in range(EVENT_COUNT):
            time.sleep(2)
            if "--control" not in sys.argv:
                run_nft(
                    f"add rule ip faults input ip daddr {{ {refusing_ips} }} tcp dport 9000 tcp flags syn reject with tcp reset"
                )
            time.sleep(1)
            fleet.heal_network()
    failures = count_failures(responses)
    report_result(bool(failures), f"{proxy_name}'s failures by status: {failures} of {len(responses)} requests")
