"""K1221: one owner's late stop makes the whole table of a follower stale, although its upstream runs and stays fresh.

Promise (docs/concepts.md#fresh-and-stale-answers): while an owner is masked, an app with a live route still gets it
fresh. (docs/followers.md): answers are stale only without a fresh upstream or table space.
Trigger: the packets of an owner are lost for 3.7 s, and its bulk write with a stop then crosses a link of 20 kB/s, so
the upstream masks that owner. No process pauses or ends.
Expected: the follower's route to an app of another server is always fresh, as with 0.4.0.
Got: all of its answers are stale for about 100 ms after some of the masks. The upstream's are fresh.
Cause: a pong is dated back to the deadline of the missing stop, which is only 0.1 to 0.5 s after the mask. The follower
loses the time from the ping to its answer, and then needs another ping and another answer.
--control leaves the stop out of the bulk write.
"""

# case: fixed K1221

import os
import time

from followers import Follower
from harness import GOSSIP_PORT, IS_CONTROL, Fleet, make_upsert, report_result, run_nft, wait_until
from library_client import OK, Table
from workloads import start_thread

ROUND_COUNT = 4


def interrupt_owner() -> None:
    rule = f"ip saddr {owner.ip} udp dport {GOSSIP_PORT} drop"
    run_nft(f"table ip outage {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
    time.sleep(3.7)
    run_nft("delete table ip outage")


with Fleet(3) as fleet:
    owner, upstream, other = fleet.nodes
    other.commit_changes([make_upsert("shop-1", "shop")])
    tables = {"upstream": Table(upstream.table_path)}
    # The result depends on the phase of a follower's pings.
    for index in range(4):
        follower = Follower(fleet, index, [upstream])
        tables[follower.name] = Table(follower.table_path)
        time.sleep(0.04)
    stale_ms = {name: [0] * ROUND_COUNT for name in tables}
    for round_index in range(ROUND_COUNT):
        owner.commit_changes([make_upsert("web-1", "web")])
        wait_until(lambda: follower.get_route_ids("web") == ["web-1"] and follower.get_route_ids("shop"), 30)
        time.sleep(1.5)
        fleet.drop_packets([owner, other], [upstream], "meta length > 600 limit rate over 20 kbytes/second")
        start_thread(interrupt_owner)
        rows = [make_upsert(f"job-{index}", "job", metadata={"build": os.urandom(48).hex()}) for index in range(6000)]
        owner.commit_changes([*rows, make_upsert("web-1", "web", "running" if IS_CONTROL else "stopped")])
        start_time = previous_time = time.monotonic()
        while (now := time.monotonic()) < start_time + 6:
            for name, table in tables.items():
                stale_ms[name][round_index] += round((now - previous_time) * 1000) * (table.pick_route("shop")[0] != OK)
            previous_time = now
            time.sleep(0.005)
        fleet.heal_network()
        fleet.wait_for_equal_digests(30)
    report_result(
        any(map(any, stale_ms.values())), f"milliseconds without a fresh route to `shop` in each round: {stale_ms}"
    )
