"""Under `_proxy`, a named port `tcp` has no route, so nginx and Caddy fail every request to a running instance.

Promise: DNS-1 (docs/dns.md: `_NAME._tcp.` has the rows with that named port, and every name also exists under
`_proxy`), SEL-1 and FRESH-3.
Trigger: a running row has `"ports": {"tcp": 9001}`, and the examples ask for `_tcp._tcp.APP._proxy.zroute.internal`.
No fault.
Expected: both proxies reach port 9001, as HAProxy does through the same name outside `_proxy`.
Got: a fresh answer with the placeholder 255.255.255.255, and NXDOMAIN for `backup.all`. All requests fail.
Cause: crates/zroute-dns/src/name.rs:110 takes the first `_tcp` for the protocol label, so the second one is unescaped
to the region `-tcp`.
--control names the port `grpc`.
"""

# case: fixed K1120

from connectors_support import APP, create_fleet, probe_proxy, start_backend, start_proxy
from harness import IS_CONTROL, make_upsert, report_result
from polling import is_true_within

PORT_NAME = "grpc" if IS_CONTROL else "tcp"
REPLACEMENTS = {"nginx": ("service=http", f"service={PORT_NAME}"), "caddy": ("_http._tcp", f"_{PORT_NAME}._tcp")}

with create_fleet(["nrt"]) as fleet:
    start_backend()
    fleet.nodes[0].commit_changes([make_upsert("a", APP, address="127.2.0.1:9000", ports={PORT_NAME: 9001})])
    start_proxy(fleet, "haproxy", [REPLACEMENTS["caddy"]])
    results = {}
    for name, replacement in REPLACEMENTS.items():
        start_proxy(fleet, name, [replacement], waits_for_route=False)
        is_true_within(lambda name=name: probe_proxy(name).status == 200, 5)
        results[name] = probe_proxy(name).status
        assert results[name], f"{name} does not answer"

report_result(set(results.values()) != {200}, f"port {PORT_NAME!r}: HAProxy gives 200, and the others {results}")
