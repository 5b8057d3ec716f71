"""An agent that restarts while a rebooted server waits for a quorum answers stale for 25 s.

Promises: docs/runbook.md (Network cut: each side keeps working); the fix of start_without_quorum_makes_peers_stale.py.
Trigger: three of seven servers are cut off. One of them reboots and cannot become ready. Another, which has seen its
death and gives fresh answers, restarts its agent with its table.
Expected: that agent is fresh within 15 s, as it is after about 3 s without the rebooted server.
--control leaves the rebooted server's agent down.
"""

# case: fixed K482

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead

with Fleet(7) as fleet:
    rebooted, observer, _ = minority = fleet.nodes[:3]
    rebooted.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(3)
    fleet.cut_network(minority)
    rebooted.simulate_reboot()

    def is_fresh() -> bool:
        return observer.is_ready() and observer.get_route_ids("unknown") == []

    wait_until(lambda: is_dead(observer, rebooted) and is_fresh(), 30, "the minority is fresh")
    time.sleep(1)
    if not IS_CONTROL:
        rebooted.start()
    time.sleep(3)
    assert is_fresh(), "the observer is stale before its restart"
    observer.kill()
    observer.start()
    stale_s = wait_until(is_fresh, 40, "the restarted agent is fresh")
report_result(stale_s > 15, f"the restarted agent is fresh after {stale_s:.1f} s")
