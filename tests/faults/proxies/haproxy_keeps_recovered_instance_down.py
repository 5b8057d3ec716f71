"""HAProxy answers 503 long after an app's instance is reachable again, because its check has a timeout of one hour.

Promise (docs/proxies.md, examples/haproxy/haproxy.cfg): the example fails no request while a healthy instance exists,
and checks an instance that is down every 250 ms.
Trigger: packets to the app's only instance are dropped for 22 s, as for a paused VM. Its server and row do not change.
Expected: requests succeed from 2 s after the outage. Got: 503 for 15 s. Without `timeout check`, a check's timeout is
`inter 1h`, so one connection attempt follows the kernel's SYN backoff.
--control makes the instance refuse connections instead.
"""

# case: fixed timed K132

import sys
import time

from connectors_support import create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import report_result, run_nft

OUTAGE_S, MAX_DELAY_S = 22, 2

with create_fleet(["nrt"]) as fleet:
    start_backend()
    write_instances(fleet.nodes[0], [0])
    start_proxy(fleet, "haproxy")
    action = "reject with tcp reset" if "--control" in sys.argv else "drop"
    run_nft(f"add rule ip faults input ip daddr 127.2.0.1 tcp dport 9000 {action}")
    with record_load("haproxy", client_count=2, interval_s=0.05):
        time.sleep(OUTAGE_S)
    fleet.heal_network()
    time.sleep(MAX_DELAY_S)
    with record_load("haproxy", client_count=1, interval_s=0.05) as responses:
        time.sleep(5)
    failure_count = sum(response.status != 200 for response in responses)
    report_result(failure_count > 0, f"{failure_count} of {len(responses)} requests failed 2 to 7 s after the outage")
