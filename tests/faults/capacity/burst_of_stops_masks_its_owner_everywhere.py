"""A correct owner's stops, below the write rate, take all of its running instances out of routing on every server.

Promise (docs/guarantees.md, docs/protocol.md, docs/quarantine.md): stops pass every limit and go first, and a healthy
server's routes do not change.
Trigger: with default settings, clients stop 40,000 of n0's instances, which have 1,000 bytes of metadata, 10 in each
transaction and at most 8,000 a second.
Expected: the route of n0's other, running instance stays fresh.
Got: the owner exempts stops from its live rate, and receivers do not. They list `over_budget`, drop the stops until
sync repeats them, and mask n0, so lookups get 503.
--control changes the weight instead of the state, at the same rate.
"""

# case: fixed timed K44

import concurrent.futures
import json
import os
import sys
import time

from harness import Fleet, make_upsert, report_result
from inspection import list_peer_rejections
from workloads import RouteSampler, write_canaries


def send_body(index: int) -> int:
    time.sleep(max(0, start_time + index / 800 - time.monotonic()))
    return owner.send_request("POST", "/v1/transactions", bodies[index])[0]


fields = {"weight": 50} if "--control" in sys.argv else {"state": "stopped"}
rows = [make_upsert(f"vm-{index}", "web", metadata={"key": os.urandom(500).hex()}) for index in range(40_000)]
bodies = [
    json.dumps({"changes": [row | fields for row in rows[start : start + 10]]}) for start in range(0, len(rows), 10)
]
with Fleet(3) as fleet, concurrent.futures.ThreadPoolExecutor(32) as pool:
    owner, *receivers = fleet.nodes
    write_canaries(fleet)
    owner.commit_changes(rows)
    fleet.wait_for_equal_digests(60)
    sampler, start_time = RouteSampler(receivers, ["canary-n0"]), time.monotonic()
    assert set(pool.map(send_body, range(len(bodies)))) == {200}
    rate = len(rows) / (time.monotonic() - start_time)
    fleet.wait_for_equal_digests(60)
    failures = sampler.stop_sampling()
    report_result(
        bool(failures),
        f"at {rate:.0f} changes/s, failed lookups (count, seconds): {failures}; {list_peer_rejections(receivers[0])}",
    )
