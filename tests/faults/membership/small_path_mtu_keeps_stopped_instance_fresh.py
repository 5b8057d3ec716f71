"""A path that drops only full-size packets leaves a stopped instance in fresh answers without a bound or a warning.

Promise: docs/concepts.md (a fresh answer's routes are running), docs/concepts.md, docs/guarantees.md. The path is below
the documented MTU of 1,280 bytes, so no delivery is promised: the script accepts stale answers, or a death of the
owner, as after any other cut.
Trigger: the MTU between two regions falls to 1,200 bytes. An owner then stops an instance in a transaction of 300 rows.
Expected: within 30 s the other region has the stop, or gives no fresh route to the instance.
Got: fresh routes to it and fresh empty answers for the new app until the path is repaired. Hellos and heartbeats pass,
the streams stall without a timeout, and an overdue fetch neither masks the owner nor appears in `zroute status`.
--within-5-s allows only 5 s, in which the heartbeats reveal the missing stop.
--one-way lowers it only toward the observers.
--one-byte-short sets the MTU to 1,259 bytes, one below the largest packet. --control sets it to 1,280 bytes.
"""

# case: fixed K38
# case: fixed timed K38 -- --within-5-s
# case: fixed timed K38 -- --within-5-s --one-way
# case: fixed K38 -- --one-way
# case: fixed K38 -- --one-byte-short
# case: fixed K38 -- --one-byte-short --one-way

import os
import sys
import time

from delayed_network import DelayedNetwork
from harness import Fleet, make_upsert, report_result
from inspection import get_answers
from polling import measure_wait

MTU = 1280 if "--control" in sys.argv else 1259 if "--one-byte-short" in sys.argv else 1200
TIMEOUT_S = 5 if "--within-5-s" in sys.argv else 30

# The TUN device segments the offloaded batches, so that nftables sees the length of each packet.
DelayedNetwork()
with Fleet(4, ("nrt", "syd")) as fleet:
    observers, owners = fleet.nodes[0::2], fleet.nodes[1::2]
    owners[0].commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    time.sleep(6)
    if "--one-way" not in sys.argv:
        fleet.drop_packets(observers, owners, f"meta length > {MTU}")
    fleet.drop_packets(owners, observers, f"meta length > {MTU}")
    changes = [make_upsert(f"api-{index}", "api", metadata={"image": os.urandom(64).hex()}) for index in range(299)]
    owners[0].commit_changes([*changes, make_upsert("web-1", "web", "stopped")])
    elapsed_s = measure_wait(lambda: ["web-1"] not in get_answers(observers, "web").values(), TIMEOUT_S)
    report_result(
        elapsed_s is None,
        f"fresh routes to the stopped instance: {get_answers(observers, 'web')}; "
        f"warnings: {observers[0].get_json('/v1/status')['warnings']}",
    )
