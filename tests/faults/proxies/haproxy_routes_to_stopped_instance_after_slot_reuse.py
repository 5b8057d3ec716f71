"""With more instances than template slots, the HAProxy example keeps sending new requests to stopped instances, without
end.

Promise: once a node has seen that an instance stopped, it never routes to it (P6). With the example settings, a DNS
proxy follows a stop within 1.4 s (docs/guarantees.md) and keeps no stopped instance (docs/proxies.md).
Trigger: no fault. An app has 70 instances in the nearest region, and requests take 200 ms. Five instances are written
as `stopped`, and their processes have not yet closed their connections.
Expected: no request that starts over 1.4 s after the agent has shown the stops reaches those instances.
Got: they get requests until the end of the run. HAProxy 2.6 gives each free `server-template` slot to another instance,
but a connection that was busy returns to that slot's pool, and is reused although it leads to the previous address.
--control has 30 instances, so that no slot is reused. --draining writes `draining`, whose open requests then never end
(docs/deployment.md).
--no-pool adds `pool-max-conn 0` and `option http-server-close` to the example, to confirm the cause. --long observes
for 120 s.
"""

# case: fixed timed K64
# case: fixed timed K64 -- --draining

import sys
import time

from connectors_support import APP, create_fleet, get_address, record_load, start_backend, start_proxy, write_instances
from harness import report_result, wait_until

MAX_DELAY_S = 1.4
STOPPED_INDEXES = range(5)
NO_POOL_REPLACEMENTS = [
    ("init-addr none", "init-addr none pool-max-conn 0"),
    ("mode http", "mode http\n    option http-server-close"),
]
instance_count = 30 if "--control" in sys.argv else 70
observation_s = 120 if "--long" in sys.argv else 30

with create_fleet(["nrt", "nrt"]) as fleet:
    observer, owner = fleet.nodes
    start_backend()
    write_instances(owner, range(instance_count))
    wait_until(lambda: observer.get_route_ids(APP), 10, "the instances are routed")
    start_proxy(fleet, "haproxy", NO_POOL_REPLACEMENTS if "--no-pool" in sys.argv else [])
    with record_load("haproxy", client_count=100, path="/delay/200") as responses:
        time.sleep(3)
        write_instances(owner, STOPPED_INDEXES, "draining" if "--draining" in sys.argv else "stopped")
        wait_until(lambda: not observer.get_json(f"/v1/routes/{APP}?id=i0")["routes"], 10, "the stops are shown")
        stop_time = time.monotonic()
        time.sleep(observation_s)
    stopped_addresses = set(map(get_address, STOPPED_INDEXES))
    late_responses = [response for response in responses if response.start_time > stop_time + MAX_DELAY_S]
    misrouted = [response for response in late_responses if response.body in stopped_addresses]
    suffix = f"; the last started {max(misrouted).start_time - stop_time:.1f} s after the stop" if misrouted else ""
    report_result(
        bool(misrouted),
        f"{len(misrouted)} of {len(late_responses)} later requests reached "
        f"{len({response.body for response in misrouted})} of {len(stopped_addresses)} stopped instances{suffix}",
    )
