"""After four failed attempts, one route change sends a request from a partly healthy region to an unreachable one.

Promise (docs/proxies.md): the example fails no request while a healthy instance exists, and uses the next region when
no instance of the nearest accepts a connection.
Trigger: 10 of the 12 nearest instances and all 40 of the next region drop connection attempts while their rows stay
routed. The nearest region gains one instance while a request waits.
Expected: every request gets 200. Got: no response within the client's timeout of 30 s.
--control starts no instance.
"""

# case: open K400

import time

from connectors_support import count_failures, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import IS_CONTROL, report_result, run_nft, wait_until

with create_fleet(["nrt", "syd"]) as fleet:
    nearest_owner, distant_owner = fleet.nodes
    start_backend()
    write_instances(nearest_owner, range(12))
    write_instances(distant_owner, range(20, 60))
    start_proxy(fleet, "nginx")
    with record_load("nginx", client_count=1, interval_s=0.01, path="/close") as responses:
        time.sleep(2)
        addresses = "{ 127.2.0.1-127.2.0.10, 127.2.0.21-127.2.0.60 }"
        run_nft(f"add rule ip faults input ip daddr {addresses} tcp dport 9000 tcp flags syn drop")
        wait_until(
            lambda: time.monotonic() - responses[-1].end_time > 3.1, 30, "a request waits for its fourth attempt"
        )
        if not IS_CONTROL:
            write_instances(nearest_owner, [100])
        time.sleep(4)
    failures = count_failures(responses)
    max_duration_s = max(response.end_time - response.start_time for response in responses)
    report_result(
        bool(failures),
        f"failures among {len(responses)} requests (0 is a timeout): {failures}; longest request: {max_duration_s:.1f} s",
    )
