"""The Caddy example uses only the instances that fit in a UDP response, and none while the table is stale.

Promise (docs/proxies.md, docs/dns.md): a proxy uses up to 256 instances, and the last known ones of a stale table.
Trigger: an app has 100 instances. --stale also restarts the agent during a network cut.
Expected: no request fails, and every instance gets one.
"""

# case: fixed K105 -- --stale

import signal
import sys

from connectors_support import count_failures, create_fleet, record_load, start_backend, start_proxy, write_instances
from harness import report_result, wait_until

INSTANCE_COUNT, REQUEST_COUNT = 100, 3000

with create_fleet(["nrt", "nrt", "nrt"]) as fleet:
    node = fleet.nodes[0]
    start_backend()
    write_instances(node, range(INSTANCE_COUNT))
    start_proxy(fleet, "caddy")
    if "--stale" in sys.argv:
        fleet.cut_network([node])
        node.kill(signal.SIGTERM)
        node.start()
        wait_until(
            lambda: (node.get_json("/v1/routes/checkout?stale=true") or {}).get("stale"), 30, "the table is stale"
        )
    with record_load("caddy") as responses:
        wait_until(lambda: len(responses) >= REQUEST_COUNT or count_failures(responses), 60, "the load has ended")
    failures, used_count = count_failures(responses), len({response.body for response in responses})
    report_result(
        bool(failures) or used_count < INSTANCE_COUNT,
        f"{used_count} of {INSTANCE_COUNT} instances were used; failures by status: {failures}",
    )
