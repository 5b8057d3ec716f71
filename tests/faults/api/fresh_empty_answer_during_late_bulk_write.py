"""An app that always has a running instance gets fresh empty answers while a bulk write is late.

Promise (FRESH-3, docs/guarantees.md): an empty answer is fresh only if the agent knows that no live server has a
routable instance.
Trigger: the link into the observer's region carries 8 Mbit/s. One owner starts an instance of `web` in a transaction of
20 MB. MOVE_DELAY_S after its acknowledgment, another owner stops the previous instance.
Expected: the observer has a route, or its empty answer is stale. The first owner has announced the transaction's
versions.
Got: fresh empty answers until the transaction has arrived.
--control starts the instance in a transaction of its own, after the same bulk write. The script needs 2 cores and 1
GiB.
"""

# case: open K1023

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import sample_values
from workloads import make_bulk_upserts

MOVE_DELAY_S, OBSERVATION_S = 3, 20

with Fleet(3) as fleet:
    source, destination, observer = fleet.nodes
    source.commit_changes([make_upsert("web-old", "web")])
    destination.commit_changes([make_upsert("canary", "canary")])
    wait_until(lambda: observer.get_route_ids("web") == ["web-old"] and observer.get_route_ids("canary"), 10)
    time.sleep(3)
    fleet.drop_packets([source, destination], [observer], "limit rate over 1000 kbytes/second")
    bulk_changes, start_changes = make_bulk_upserts(20_000, 500), [make_upsert("web-new", "web")]
    for changes in [bulk_changes, start_changes] if IS_CONTROL else [bulk_changes + start_changes]:
        destination.commit_changes(changes)
    time.sleep(MOVE_DELAY_S)
    assert source.get_route_ids("web") and "web-new" in source.get_route_ids("web"), "the source lacks the new instance"
    source.commit_changes([make_upsert("web-old", "web", "stopped")])
    samples = sample_values(lambda: observer.get_route_ids("web"), OBSERVATION_S)
    end_times = [start_s for start_s, _ in samples[1:]] + [OBSERVATION_S]
    empty_s = sum(end_s - start_s for (start_s, route_ids), end_s in zip(samples, end_times) if route_ids == [])
    report_result(
        empty_s > 2, f"fresh empty answers for {empty_s:.1f} s; (seconds, route ids or None if stale): {samples}"
    )
