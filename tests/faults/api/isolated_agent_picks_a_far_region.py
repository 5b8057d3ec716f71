"""About 15 s after an agent has lost its peers, it reorders the regions, and last known picks leave the nearest one.

Promise (docs/concepts.md, docs/guarantees.md, docs/route-table.md): a pick is from the nearest region that has a route,
lookups list the nearest region first, and a stale answer carries the last known routes.

Trigger: an app runs in four regions at 20, 100, 200 and 300 ms from n0. The gossip of n0 is dropped for 22 s.
Expected: the stale answers keep the order sin, syd, iad, fra.
Got: another order, which stays until the agent reaches its peers again.
--control drops no gossip.
"""

# case: fixed K83

import sys
import time

from delay_relay import DelayRelay
from harness import Fleet, make_upsert, report_result, wait_until
from library_client import Table

REGIONS = ["sin", "syd", "iad", "fra"]
fleet = Fleet(5, regions=["nrt", *REGIONS])
(observer, *owners), relay = fleet.nodes, DelayRelay(fleet)
for owner, rtt_ms in zip(owners, (20, 100, 200, 300)):
    relay.set_rtt(observer, owner, rtt_ms)
with fleet:
    for owner in owners:
        owner.commit_changes([make_upsert("web-1", "web")])
    table = Table(observer.table_path)

    def list_regions() -> list[str]:
        return [route.region.decode() for route in table.list_routes("web")[1]]

    wait_until(lambda: list_regions() == REGIONS, 30, "the regions are in the order of their RTTs")
    time.sleep(5)
    assert list_regions() == REGIONS
    if "--control" not in sys.argv:
        relay.isolated_ips.add(observer.ip)
    time.sleep(22)
    status, route = table.pick_route("web")
    report_result(
        list_regions() != REGIONS,
        f"the order is {list_regions()}, and a pick gives {route.region.decode()} with status {status}",
    )
