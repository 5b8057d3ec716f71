"""The nginx example never reaches the next region for a request whose second pass is interrupted by route changes.

Promise (docs/proxies.md, examples/nginx/nginx.conf): the example uses the next region when no instance of the nearest
accepts a connection, and fails no request while a healthy instance exists.
Trigger: the four instances of the nearest region drop connection attempts while their rows stay routed, as paused VMs
without a check do. The healthy next region gains an instance every 2 s.
Expected: every request gets 200. Got: 500 after about 21 s. `retry.checkout` has `max_fails=0`, so each pass starts
with the nearest region at 1 s per instance, each route change ends the pass, and nginx allows 10 internal redirects.
--control starts no instance. --one-client leaves no concurrent requests whose failures would make nginx skip instances.
"""

# case: fixed K253
# case: fixed K253 -- --one-client

import sys
import time

from connectors_support import count_failures, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import report_result, run_nft

with create_fleet(["nrt", "syd"]) as fleet:
    nearest_owner, distant_owner = fleet.nodes
    start_backend()
    write_instances(nearest_owner, range(4))
    write_instances(distant_owner, range(10, 14))
    start_proxy(fleet, "nginx")
    client_count = 1 if "--one-client" in sys.argv else 8
    with record_load("nginx", client_count=client_count, interval_s=0.01, path="/close") as responses:
        time.sleep(1.5)
        run_nft("add rule ip faults input ip daddr 127.2.0.1-127.2.0.4 tcp dport 9000 tcp flags syn drop")
        for index in range(20, 34):
            time.sleep(2)
            if "--control" not in sys.argv:
                write_instances(distant_owner, [index])
    failures = count_failures(responses)
    max_duration_s = max(response.end_time - response.start_time for response in responses)
    cycle_count = (fleet.directory / "nginx.log").read_text().count("internal redirection cycle")
    report_result(
        bool(failures),
        f"failures among {len(responses)} requests: {failures}; longest request: {max_duration_s:.1f} s; "
        f"'internal redirection cycle': {cycle_count}",
    )
