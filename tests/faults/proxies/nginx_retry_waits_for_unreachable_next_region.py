"""The nginx example holds a request for 1 s per instance of an unreachable next region, although the nearest is healthy.

Promise (docs/proxies.md): the example fails no request while a healthy instance exists, and uses the next region when
no instance of the nearest accepts a connection.
Trigger: the 40 instances of the next region and two of the six nearest drop connection attempts while their rows stay
routed. The nearest region then gains one instance, which ends the first pass of the requests that wait.
Expected: every request gets 200 within 10 s. Got: `retry.checkout` tries all 40 distant instances first, with `max_fails=0`.
--control starts no instance.
"""

# case: fixed K330

import time

from connectors_support import count_failures, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import IS_CONTROL, report_result, run_nft

with create_fleet(["nrt", "syd"]) as fleet:
    nearest_owner, distant_owner = fleet.nodes
    start_backend()
    write_instances(nearest_owner, range(6))
    write_instances(distant_owner, range(10, 50))
    start_proxy(fleet, "nginx")
    with record_load("nginx", client_count=32, interval_s=0.01, path="/close") as responses:
        time.sleep(2)
        addresses = "{ 127.2.0.1-127.2.0.2, 127.2.0.11-127.2.0.50 }"
        run_nft(f"add rule ip faults input ip daddr {addresses} tcp dport 9000 tcp flags syn drop")
        time.sleep(0.1)
        if not IS_CONTROL:
            write_instances(nearest_owner, [100])
        time.sleep(4)
    failures = count_failures(responses)
    max_duration_s = max(response.end_time - response.start_time for response in responses)
    report_result(
        bool(failures) or max_duration_s > 10,
        f"failures among {len(responses)} requests (0 is a timeout): {failures}; longest request: {max_duration_s:.1f} s",
    )
