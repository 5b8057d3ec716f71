"""When a paused agent resumes, its watches get a `commit` that dates the old rows to the present, before the `stale` line.

Promises: G10, G11, A20; docs/api.md (after a `commit`, the rows are as they were `elapsed_ms` after the request arrived).
Trigger: six observers are paused for 10 s. The owner writes another row at the start of the pause, and stops an instance 3 s
into it. Up to four pauses are tried.
--control pauses them for 3.5 s, so that the stop is under 5 s old.
Expected: no `commit` of a stream that is not stale routes to an instance that was stopped over 5 s before its time.
"""

# case: fixed K423

import contextlib
import threading
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result
from network_clients import iterate_watch

stop_times, violations = {}, []


def check_watch(node):
    request_time, routed_ids, is_stale = time.monotonic(), set(), True
    with contextlib.suppress(*REQUEST_ERRORS):
        for event in iterate_watch(node, "app=web"):
            if event["type"] == "upsert":
                (routed_ids.add if event["routable"] else routed_ids.discard)(event["id"])
            elif event["type"] == "reset" or (
                event["type"] == "member" and event["node"] == "n0" and not event["routable"]
            ):
                routed_ids.clear()
            elif event["type"] in ("synced", "freshness"):
                is_stale = event["stale"]
            elif event["type"] == "commit" and not is_stale:
                commit_time = request_time + event["elapsed_ms"] / 1000
                ages_s = [commit_time - stop_times[key] for key in routed_ids if key in stop_times]
                violations.extend((node.name, round(age_s, 1)) for age_s in ages_s if age_s > 5)


with Fleet(9) as fleet:
    owner, observers = fleet.nodes[0], fleet.nodes[3:]
    owner.commit_changes([make_upsert(f"web-{index}", "web") for index in range(4)])
    for observer in observers:
        threading.Thread(target=check_watch, args=(observer,), daemon=True).start()
    for index in range(4):
        fleet.wait_for_all(lambda node: len(node.get_route_ids("web") or []) == 4 - index, 30, "fresh routes")
        time.sleep(2)
        for observer in observers:
            observer.pause()
        owner.commit_changes([make_upsert(f"next-{index}", "web", "starting")])
        time.sleep(3)
        owner.commit_changes([make_upsert(f"web-{index}", "web", "stopped")])
        stop_times[f"web-{index}"] = time.monotonic()
        time.sleep(0.5 if IS_CONTROL else 7)
        for observer in observers:
            observer.resume()
        time.sleep(1)
        if violations:
            break
report_result(
    bool(violations),
    f"(observer, seconds since the stop) of fresh commits that route to it, in {index + 1} pauses: {violations}",
)
