"""Without an `app` filter, Prometheus gets `200 []` while a stop has overtaken the start of its replacement. K59 again.

Promise (docs/api.md): /v1/prometheus/targets gives 503 in place of an empty list that may be incomplete.
Trigger: a bulk write starts a server's new instances and travels over a slow link. The old instance is then stopped.
Expected: while /v1/routes/web is stale on the peer, no filter gives an empty list with status 200.
--control waits for the bulk write before the stop.
"""

# case: fixed K59

import sys
import time

from harness import Fleet, make_upsert, report_result
from workloads import make_bulk_upserts

QUERIES = ["", "node=n0", "region=nrt", "state=running", "app=web"]

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("old", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["old"], 10)
    fleet.drop_packets([owner], [peer], "meta length gt 1000 limit rate over 200 kbytes/second")
    owner.commit_changes(make_bulk_upserts(3000, 200, "web"))
    if "--control" in sys.argv:
        fleet.wait_for_equal_digests(30)
    owner.commit_changes([make_upsert("old", "web", "stopped")])
    empty_counts, deadline = dict.fromkeys(QUERIES, 0), time.monotonic() + 3
    while time.monotonic() < deadline:
        for query in QUERIES:
            empty_counts[query] += peer.send_request("GET", f"/v1/prometheus/targets?{query}") == (200, b"[]")
        time.sleep(0.05)
    report_result(any(empty_counts.values()), f"empty lists with status 200, by query: {empty_counts}")
