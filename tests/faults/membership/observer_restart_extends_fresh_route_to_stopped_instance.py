"""The restart of an agent that lacks a stop keeps the stopped instance a fresh route for about 8 s instead of 5.

Promise: docs/guarantees.md ("A stopped instance ... is a fresh route for at most 5 s, however slow the path, while its
owner's heartbeats take under 4 s").
Trigger: a stop inside a bulk write crosses a link of 20 kB/s, over which heartbeats arrive at once. 3.8 s after the stop,
the observer's agent restarts with its table.
Expected: the observer's table gives no fresh route to the instance from 5 s after the stop.
Got: the previous process has renewed the table for 5 s although it knew of a missing stop, and the new process gives
that stop another 4.5 s from its own start.
--kill leaves the agent down, which gives about 9 s.
--control omits the restart.
"""

# case: fixed timed K1020
# case: fixed timed K1020 -- --kill

import os
import signal
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_member
from library_client import Table

RESTART_S, STAYS_DOWN = 3.8, "--kill" in sys.argv

with Fleet(3) as fleet:
    owner, observer, other = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10, "web-1 is routed")
    table = Table(observer.table_path)
    time.sleep(3)
    fleet.drop_packets([owner, other], [observer], "meta length > 600 limit rate over 20 kbytes/second")
    rows = [make_upsert(f"job-{index}", "job", metadata={"build": os.urandom(12).hex()}) for index in range(16_000)]
    owner.commit_changes([*rows, make_upsert("web-1", "web", "stopped")])
    start, fresh_s, lag_ms = time.monotonic(), 0.0, None
    while (elapsed_s := time.monotonic() - start) < 14:
        if lag_ms is None and elapsed_s > RESTART_S:
            lag_ms = get_member(observer, owner.name)["lag_ms"]
            assert lag_ms < 3000, f"the owner's heartbeats take {lag_ms} ms"
            if not IS_CONTROL:
                observer.kill(signal.SIGKILL if STAYS_DOWN else signal.SIGTERM)
                if not STAYS_DOWN:
                    observer.start()
        if table.get_pick_status("web") == "OK":
            fresh_s = elapsed_s
        time.sleep(0.01)
    assert fresh_s > RESTART_S, "the stop has arrived before the restart"
report_result(
    fresh_s > 5.2, f"the stopped instance was a fresh route for {fresh_s:.1f} s; the owner's lag was {lag_ms} ms"
)
