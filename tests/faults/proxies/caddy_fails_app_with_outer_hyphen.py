"""The Caddy example serves no request for an app whose name starts or ends with a hyphen.

Promises: docs/api.md (a name has 1 to 63 letters, digits and hyphens), docs/proxies.md (the example fails no request while a
healthy instance exists).
Trigger: no fault. The app is named "shop-". --ids instead gives 256 instances of "shop" ids that end with a hyphen.
The Caddyfile names the app as docs/dns.md prescribes, with "_" for that hyphen.
Expected: status 200.
--control leaves out the hyphen.
"""

# case: fixed K432
# case: fixed K432 -- --ids

import sys

from connectors_support import create_fleet, get_address, probe_proxy, start_backend, start_proxy
from harness import IS_CONTROL, make_upsert, report_result, wait_until
from polling import is_true_within

hyphen = "" if IS_CONTROL else "-"
app, id_suffix, row_count = ("shop", hyphen, 256) if "--ids" in sys.argv else (f"shop{hyphen}", "", 1)

with create_fleet(["nrt"]) as fleet:
    start_backend()
    fleet.nodes[0].commit_changes(
        [make_upsert(f"i{index}{id_suffix}", app, address=get_address(index)) for index in range(row_count)]
    )
    start_proxy(fleet, "caddy", [("checkout", app.replace("-", "_"))], waits_for_route=False)
    wait_until(lambda: probe_proxy("caddy").status, 30, "caddy listens")
    is_served = is_true_within(lambda: probe_proxy("caddy").status == 200, 5)
    report_result(not is_served, f"a request for {app!r} got status {probe_proxy('caddy').status}")
