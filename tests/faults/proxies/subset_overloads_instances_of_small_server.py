"""Every agent's subset of a large app has the instances of a server that has few, so those get many times their share.

Promise: docs/dns.md#limits: the subset "differs between agents, which spreads the load"; docs/api.md#rows: `weight` is
the share of the region's traffic; DNS-2.
Trigger: all weights are equal. One server has 400 instances of an app, and another has 20, as after it was added.
No fault. Each round restarts the proxy's agent without its table, which draws another subset.
Expected: the 20 instances get 4.8% of the requests through the example HAProxy.
Got: about 24% on every server, since all 20 are in every answer. By the code, xDS does the same above 1,000.
Cause: crates/zroute-table/src/reader/lookup.rs:185 takes one row from each owner in turn, and
crates/zroute-dns/src/zone.rs:237 sends the weights unchanged.
--control gives each server 210 instances, and observes 20 of one.
"""

# case: fixed K1128

import time

from connectors_support import create_fleet, get_address, probe_proxy, start_backend, start_proxy, write_instances
from harness import IS_CONTROL, report_result, wait_until

INSTANCE_COUNT, OBSERVED_COUNT = 420, 20
SECOND_SERVER_COUNT = INSTANCE_COUNT // 2 if IS_CONTROL else OBSERVED_COUNT
OBSERVED_ADDRESSES = set(map(get_address, range(OBSERVED_COUNT)))
ROUND_COUNT, REQUESTS_PER_ROUND, MAX_SHARE = 4, 256, 0.15

with create_fleet(["nrt"] * 3) as fleet:
    edge, first_server, second_server = fleet.nodes
    start_backend()
    write_instances(first_server, range(SECOND_SERVER_COUNT, INSTANCE_COUNT))
    write_instances(second_server, range(SECOND_SERVER_COUNT))
    shares = []
    for _ in range(ROUND_COUNT):
        edge.kill()
        edge.table_path.unlink()
        edge.start()
        wait_until(lambda: len(edge.get_rows() or ()) == INSTANCE_COUNT, 30, "the agent has all rows")
        proxy = start_proxy(fleet, "haproxy")
        time.sleep(0.5)
        request_count = sum(probe_proxy("haproxy").body in OBSERVED_ADDRESSES for _ in range(REQUESTS_PER_ROUND))
        shares.append(round(request_count / REQUESTS_PER_ROUND, 3))
        proxy.kill()
        proxy.wait()

share = sum(shares) / ROUND_COUNT
report_result(share > MAX_SHARE, f"the instances with 4.8% of the weight got {share:.1%}; by round: {shares}")
