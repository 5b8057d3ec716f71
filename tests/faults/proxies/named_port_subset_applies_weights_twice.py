"""For a named port, an answer that is a subset is drawn by weight and also carries the weights, so they apply twice.

Promise: DNS-2 (weights keep their ratios), XDS-1, and docs/api.md#rows: `weight` is the share of the region's traffic.
Trigger: an app has more instances than HAProxy has slots: 200 of weight 100 and 200 of weight 400, with a named port.
No fault. Each round restarts the agent without its table, which draws another subset, as another server would.
Expected: the instances of weight 100 get 20% of the requests.
Got: about 8%, on every server. The same holds above 12 instances over UDP, 256 over TCP, and 1,000 in xDS.
Cause: crates/zroute-table/src/reader/last_known.rs:101 orders by a key, which is weighted rendezvous hashing, while
names without a port use the unweighted Order::Stable.
--control uses the example's `_http._tcp`.
"""

# case: fixed K1121

import time

from connectors_support import APP, create_fleet, get_address, probe_proxy, start_backend, start_proxy
from harness import IS_CONTROL, make_upsert, report_result, wait_until

WEIGHTS = {get_address(index).split(":")[0]: 400 if index % 2 else 100 for index in range(400)}
ROUND_COUNT, REQUESTS_PER_ROUND, MIN_SHARE = 6, 400, 0.13

with create_fleet(["nrt"]) as fleet:
    (node,) = fleet.nodes
    start_backend()
    rows = [
        make_upsert(f"i{index}", APP, address=f"{ip}:9000", weight=weight, ports={"web": 9001})
        for index, (ip, weight) in enumerate(WEIGHTS.items())
    ]
    shares = []
    for _ in range(ROUND_COUNT):
        node.commit_changes(rows)
        proxy = start_proxy(fleet, "haproxy", [] if IS_CONTROL else [("_http._tcp", "_web._tcp")])
        time.sleep(0.5)
        weights = [WEIGHTS[probe_proxy("haproxy").body.split(":")[0]] for _ in range(REQUESTS_PER_ROUND)]
        shares.append(weights.count(100) / REQUESTS_PER_ROUND)
        proxy.kill()
        proxy.wait()
        node.kill()
        node.table_path.unlink()
        node.start(bootstrap=True)
        wait_until(node.is_ready, 30, "the agent is ready")

share = sum(shares) / ROUND_COUNT
report_result(share < MIN_SHARE, f"the instances with 20% of the weight got {share:.1%}; by round: {shares}")
