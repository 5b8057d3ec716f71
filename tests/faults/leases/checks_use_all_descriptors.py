"""Checks of an unresponsive app use all of an agent's descriptors, so that its API and its log stop working.

Promise (P5, docs/health.md, docs/quarantine.md): one update blocks no other; a check without a free descriptor is
skipped; stops pass every limit.
Trigger: the agent's hard limit is 1,024 descriptors. 3,000 of its instances have a TCP check and drop all packets.
Expected: other writes get 200 within 2 s.
Got: new API connections wait for up to 10 s, and a write can get 507.
--control gives the agent the 65,536 descriptors of packaging/zroute.service.
"""

# case: fixed timed K55

import collections
import os
import resource
import sys
import time

from harness import Fleet, make_upsert, report_result, run_nft
from workloads import send_changes

limit = min(65536, resource.getrlimit(resource.RLIMIT_NOFILE)[1]) if "--control" in sys.argv else 1024
fleet = Fleet(1)
owner = fleet.nodes[0]
owner.command_prefix = ["prlimit", f"--nofile={limit}:{limit}"]
with fleet:
    run_nft("add rule ip faults input ip daddr 127.0.0.2 drop")
    owner.commit_changes(
        [make_upsert(f"vm-{index}", "hung", check={"type": "tcp", "interval_seconds": 20}) for index in range(3000)]
    )
    results, deadline = collections.Counter(), time.monotonic() + 30
    while (start_time := time.monotonic()) < deadline:
        status = send_changes(
            owner, [make_upsert(f"web-{index}", "web", metadata={"key": os.urandom(500).hex()}) for index in range(300)]
        )[0]
        results[status, int(time.monotonic() - start_time)] += 1
        time.sleep(0.2)
    report_result(
        any(status != 200 or seconds >= 2 for status, seconds in results),
        f"writes by (status, whole seconds): {dict(results)}",
    )
