"""A rebooted server that waits for a quorum makes every healthy server on its side of a cut answer stale.

Promises: docs/runbook.md (each side of a cut keeps working), docs/concepts.md (staleness ends by itself),
docs/guarantees.md.
Trigger: three of seven servers are cut off. One of them reboots, and cannot become ready.
Expected: the other two keep giving fresh empty answers, since no row of a rebooted host is routable.
Got: they count it as a masked owner until the cut ends, so an app without a route gets HTTP 503.
--control leaves the rebooted server's agent down.
"""

# case: fixed K13

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead
from polling import is_true_within

with Fleet(7) as fleet:
    rebooted, *observers = minority = fleet.nodes[:3]
    rebooted.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(3)
    fleet.cut_network(minority)
    rebooted.simulate_reboot()

    def has_fresh_answers() -> bool:
        return all(observer.get_route_ids("unknown") == [] for observer in observers)

    wait_until(lambda: is_dead(observers[0], rebooted) and has_fresh_answers(), 30, "the minority is fresh")
    if not IS_CONTROL:
        rebooted.start()
    time.sleep(5)
    is_fresh = is_true_within(has_fresh_answers, 25)
    warnings = observers[0].get_json("/v1/status")["warnings"]
report_result(not is_fresh, f"fresh within 30 s of the start: {is_fresh}; an observer's warnings: {warnings}")
