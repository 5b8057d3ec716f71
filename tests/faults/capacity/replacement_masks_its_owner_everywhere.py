"""A valid replacement that leaves the row count unchanged takes all of its owner's instances out of routing everywhere.

Promise (P3, docs/guarantees.md): a bulk write of a healthy, correct owner does not change the routes of its other
instances.
Trigger: with default settings, n0 has 220,000 rows and redeploys 100,000 of them under new ids in one transaction.
Expected: the route of n0's unchanged instance stays fresh on every server.
Got: every receiver lists `over_budget` and masks n0 until sync has repeated the write, and lookups get 503 meanwhile.
--control redeploys 90,000 rows, so that the rows before and the added ones total less than 312,500.
"""

# case: fixed timed K44

import sys

from harness import Fleet, make_upsert, report_result
from inspection import list_peer_rejections
from workloads import RouteSampler, write_canaries

replaced_count = 90_000 if "--control" in sys.argv else 100_000
with Fleet(3) as fleet:
    owner, *receivers = fleet.nodes
    write_canaries(fleet)
    owner.commit_changes([make_upsert(f"old-{index}", f"app-{index % 5000}") for index in range(220_000)])
    fleet.wait_for_equal_digests(30)
    changes = [make_upsert(f"new-{index}", f"app-{index % 5000}") for index in range(replaced_count)]
    changes += [{"op": "delete", "id": f"old-{index}"} for index in range(replaced_count)]
    sampler = RouteSampler(receivers, ["canary-n0"])
    owner.commit_changes(changes)
    duration_s = fleet.wait_for_equal_digests(60)
    failures = sampler.stop_sampling()
    report_result(
        bool(failures),
        f"converged in {duration_s:.1f} s; failed lookups (count, seconds): {failures}; "
        f"{[list_peer_rejections(node) for node in receivers]}",
    )
