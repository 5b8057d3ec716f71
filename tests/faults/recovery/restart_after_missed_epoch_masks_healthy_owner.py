"""A peer that misses the first of two epochs of a restarted owner masks that owner until a whole merge has ended.

Promise (docs/guarantees.md): a healthy server's routes do not change because of a pause of up to 4 s, or a quick restart.
Trigger: a bulk write is on its way over a slow link when its owner's agent restarts, while two peers are paused for 3 s.
After they have resumed, the owner starts an instance of another app, and its agent restarts again at once.
--control omits the second restart. --no-pause omits the pause.
Expected: after the pause the peers keep their fresh route for the unchanged app `web`.
"""

# case: fixed timed K354

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts

PAUSE_S, MAX_RESTART_S = 3, 4

with Fleet(5, ["syd", "nrt", "nrt", "nrt", "iad"]) as fleet, ThreadPoolExecutor() as pool:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "all servers have the route")
    time.sleep(4)
    fleet.drop_packets([owner], peers, "meta length gt 1000 limit rate over 300 kbytes/second")
    owner.commit_changes(make_bulk_upserts(10_000, 200))
    paused_peers = [] if "--no-pause" in sys.argv else peers[:2]
    for peer in paused_peers:
        peer.pause()
    time.sleep(1)
    first_restart = pool.submit(restart_node, owner)
    time.sleep(PAUSE_S - 1)
    for peer in paused_peers:
        peer.resume()
    restart_durations_s = [first_restart.result()]
    time.sleep(2)
    owner.commit_changes([make_upsert("api-1", "api")])
    time.sleep(0.03)
    if not IS_CONTROL:
        restart_durations_s.append(restart_node(owner))
    print(f"the owner is ready after {[round(duration_s, 2) for duration_s in restart_durations_s]} s")
    assert max(restart_durations_s) < MAX_RESTART_S, f"a restart took over {MAX_RESTART_S} s"
    samples = sample_values(lambda: [peer.get_route_ids("web") for peer in peers], 20)
has_changed_route = any(route_ids != ["web-1"] for _, answers in samples for route_ids in answers)
report_result(has_changed_route, f"the peers' fresh routes (None if stale) by time since the last restart: {samples}")
