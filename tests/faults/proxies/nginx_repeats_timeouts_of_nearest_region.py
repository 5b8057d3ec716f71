"""Route changes make the nginx example wait up to four times for a nearest region that drops packets.

Promise (docs/proxies.md): the example fails no request while a healthy instance exists.
Trigger: the 12 instances of the nearest region drop connection attempts while their rows stay routed. The healthy next
region gains an instance every 9 s.
Expected: 200 after at most one timeout of 1 s per instance. Got: no response within the client's timeout of 30 s.
--control starts no instance.
"""

# case: fixed K355

import time

from connectors_support import count_failures, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import IS_CONTROL, report_result, run_nft

with create_fleet(["nrt", "syd"]) as fleet:
    nearest_owner, distant_owner = fleet.nodes
    start_backend()
    write_instances(nearest_owner, range(12))
    write_instances(distant_owner, range(20, 24))
    start_proxy(fleet, "nginx")
    with record_load("nginx", client_count=2, interval_s=0.01, path="/close") as responses:
        time.sleep(1.5)
        run_nft("add rule ip faults input ip daddr 127.2.0.1-127.2.0.12 tcp dport 9000 tcp flags syn drop")
        for index in range(30, 33):
            time.sleep(7 if index == 30 else 9)
            if not IS_CONTROL:
                write_instances(distant_owner, [index])
    failures = count_failures(responses)
    max_duration_s = max(response.end_time - response.start_time for response in responses)
    report_result(
        bool(failures) or max_duration_s > 20,
        f"failures among {len(responses)} requests (0 is a timeout): {failures}; longest request: {max_duration_s:.1f} s",
    )
