"""The HAProxy example's server `startup` is HAProxy itself once the frontend binds all addresses.

Promise (docs/proxies.md, examples/haproxy/haproxy.cfg): requests go only to the app's instances; the address of `startup`
refuses, and its first check marks it down.
Trigger: `bind :8080` replaces `bind 127.0.0.1:8080`, as on a proxy with remote clients. The app's last instance stops, and
one request arrives.
Expected: 503 within 1 s, with no connection from HAProxy to itself.
--control keeps the example's bind address.
"""

# case: fixed timed K191

import resource
import sys
import time
from pathlib import Path

from connectors_support import create_fleet, probe_proxy, start_backend, start_proxy, write_instances
from harness import report_result

with create_fleet(["nrt"]) as fleet:
    start_backend()
    write_instances(fleet.nodes[0], [0])
    # HAProxy derives maxconn from this limit, which bounds the loop.
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    proxy = start_proxy(fleet, "haproxy", [] if "--control" in sys.argv else [("bind 127.0.0.1:8080", "bind :8080")])
    write_instances(fleet.nodes[0], [0], "stopped")
    time.sleep(3)
    response = probe_proxy("haproxy")
    descriptor_count = len(list(Path(f"/proc/{proxy.pid}/fd").iterdir()))
    write_instances(fleet.nodes[0], [1])
    time.sleep(2)
    duration_s = response.end_time - response.start_time
    report_result(
        response.status != 503 or duration_s > 1 or descriptor_count > 1000,
        f"status {response.status} after {duration_s:.1f} s; HAProxy has {descriptor_count} descriptors; "
        f"2 s after a new instance started, a request got status {probe_proxy('haproxy').status}",
    )
