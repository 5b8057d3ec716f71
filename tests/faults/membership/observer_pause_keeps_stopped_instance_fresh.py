"""A pause of an agent postpones its mask for a missing stop, so the stopped instance stays a fresh route for over 5 s.

Promise: docs/guarantees.md (a stopped instance is a fresh route for at most 5 s, however slow the path).
Trigger: a bulk write with a stop crosses a link of 20 kB/s. 3 s after the stop, the observer is paused for 4 s. Its
heartbeats have reported the stop by then.
Expected: the last fresh route to the stopped instance is at most 5 s after the stop.
Got: about 8 s. The timeout of the stop excludes the observer's stalls, but its table stays fresh during them.
--repeat pauses the observer for 3.5 s again and again, with 0.1 s in between. That gives over 15 s.
--starve has no slow link. The observer runs for 30 ms in each 1.5 s, and the write has 100,000 rows. That gives about 8 s.
--kill kills the observer instead. Its last renewal keeps the table fresh for 5 s beyond the pending timeout.
--follower reads the table of a follower of the observer.
--control leaves out the pause or the kill.
"""

# case: fixed K1020
# case: fixed timed K1020 -- --repeat
# case: fixed timed K1020 -- --starve
# case: fixed K1020 -- --kill
# case: fixed K1020 -- --follower

import os
import sys
import threading
import time

from followers import Follower
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from library_client import OK, Table
from workloads import start_thread

MAX_FRESH_ROUTE_AGE_S = 5
SAMPLING_DURATION_S = 30
IS_STARVATION = "--starve" in sys.argv
BULK_ROW_COUNT = 100_000 if IS_STARVATION else 24_000


def pause_node(node, duration_s):
    node.pause()
    time.sleep(duration_s)
    node.resume()


def repeat_pauses(node, pause_s, run_s, sampling_end):
    while not sampling_end.is_set():
        pause_node(node, pause_s)
        time.sleep(run_s)


def inject_fault(node, commit_event, sampling_end):
    if IS_STARVATION:
        return repeat_pauses(node, 1.5, 0.03, sampling_end)
    commit_event.wait()
    if "--repeat" in sys.argv:
        time.sleep(1)
        return repeat_pauses(node, 3.5, 0.1, sampling_end)
    time.sleep(3)
    return node.kill() if "--kill" in sys.argv else pause_node(node, 4)


with Fleet(3) as fleet:
    owner, observer, relay = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    table = Table((Follower(fleet, 0, [observer]) if "--follower" in sys.argv else observer).table_path)
    bulk_rows = [
        make_upsert(f"batch-{index}", "batch", metadata={"build": os.urandom(24).hex()})
        for index in range(BULK_ROW_COUNT)
    ]
    time.sleep(5)
    if not IS_STARVATION:
        fleet.drop_packets([owner, relay], [observer], "meta length > 600 limit rate over 20 kbytes/second")
    commit_event, sampling_end = threading.Event(), threading.Event()
    fault_thread = None if IS_CONTROL else start_thread(inject_fault, observer, commit_event, sampling_end)
    owner.commit_changes([*bulk_rows, make_upsert("web-1", "web", "stopped")])
    commit_event.set()
    stop_time, last_fresh_age_s = time.monotonic(), 0.0
    while (age_s := time.monotonic() - stop_time) < SAMPLING_DURATION_S:
        if table.pick_route("web")[0] == OK:
            last_fresh_age_s = age_s
        time.sleep(0.02)
    sampling_end.set()
    if fault_thread:
        fault_thread.join()
    report_result(
        last_fresh_age_s > MAX_FRESH_ROUTE_AGE_S, f"the stopped instance was a fresh route for {last_fresh_age_s:.1f} s"
    )
