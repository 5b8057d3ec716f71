"""The runbook's drain, correct, undrain routes the wrong rows again on every peer.

Promise: docs/runbook.md, drain, correct and undrain "removes a faulty writer's rows from routing"; docs/concepts.md, a
fresh route is a running row of an owner that is not drained.
Trigger: no fault. One client drains the owner, replaces its rows in one large write, and undrains it, each after the
previous acknowledgement. So bad-1 is never routable on the owner after the drain. The owner's uplink carries 8 Mbit/s;
with --unlimited it has no limit, and only some undrains show the bug.
Expected: a peer that has unrouted bad-1 for the drain never routes it again.
Got: the undrain overtakes the replacement, and the peer gives bad-1 as a fresh route until the replacement has arrived.
--control waits for equal digests before the undrain.
"""

# case: fixed K37
# case: fixed K37 -- --unlimited

import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from library_client import Table
from polling import sample_values
from workloads import make_bulk_upserts

IS_SLOW = "--unlimited" not in sys.argv

with Fleet(3) as fleet:
    owner, observer, other = fleet.nodes
    reader, durations_s = Table(observer.table_path), []
    for peer in [observer, other] * IS_SLOW:
        fleet.drop_packets([owner], [peer], "limit rate over 1000 kbytes/second")
    round_count = 1 if IS_SLOW else 4
    for _ in range(round_count):
        owner.commit_changes([make_upsert("bad-1", "web")])
        fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["bad-1"], 10)
        assert owner.send_request("PUT", "/v1/drain")[0] == 200
        fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 10)
        rows = [
            {name: value for name, value in upsert.items() if name != "op"}
            for upsert in make_bulk_upserts(100_000, 150)
        ]
        assert owner.send_request("PUT", "/v1/instances", {"instances": rows})[0] == 200
        if IS_CONTROL:
            fleet.wait_for_equal_digests(50)
        assert owner.send_request("DELETE", "/v1/drain")[0] == 200
        samples = sample_values(lambda: reader.list_routes("web")[0] == 0, 25 if IS_SLOW else 4, 0.001)
        ends = [time_s for time_s, _ in samples[1:]] + [float("inf")]
        durations_s += [round(end - start, 3) for (start, is_routed), end in zip(samples, ends) if is_routed]
    report_result(
        bool(durations_s),
        f"bad-1 was a fresh route after {len(durations_s)} of {round_count} undrains, for {durations_s} s",
    )
