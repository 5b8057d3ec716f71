"""A peer that misses the announcement of a restarted owner's epoch masks that owner until a whole merge has ended.

Promise (docs/guarantees.md): a healthy server's routes do not change because of a pause of up to 4 s, or a quick restart.
Trigger: a bulk write is on its way over a slow link when its owner's agent restarts, while one peer is paused for 3 s.
The owner then starts instances of another app.
--pause-owner also pauses the owner for 3 s, directly after its first write since the peers resumed.
--control omits the pause.
Expected: after the pause the peer keeps its fresh route for the unchanged app `web`.
"""

# case: fixed K311
# case: fixed K311 -- --pause-owner

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from delayed_network import DelayedNetwork
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import sample_values
from workloads import make_bulk_upserts

PAUSE_S, START_COUNT, START_INTERVAL_S = 3, 30, 0.3


def restart_and_write(node):
    print(f"the owner is ready after {restart_node(node):.1f} s")
    if "--pause-owner" in sys.argv:
        time.sleep(PAUSE_S)
        node.commit_changes([make_upsert("api-first", "api")])
        time.sleep(0.1)
        node.pause()
        time.sleep(PAUSE_S)
        node.resume()
    for index in range(START_COUNT):
        node.commit_changes([make_upsert(f"api-{index}", "api")])
        time.sleep(START_INTERVAL_S)


network = DelayedNetwork()
with Fleet(5, ["syd", "nrt", "nrt", "nrt", "iad"]) as fleet, ThreadPoolExecutor() as pool:
    owner, *peers = fleet.nodes
    network.set_region_rtts(fleet.nodes, {("syd", "nrt"): 100, ("syd", "iad"): 180, ("nrt", "iad"): 140})
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "all servers have the route")
    time.sleep(4)
    fleet.drop_packets([owner], peers, "meta length gt 1000 limit rate over 300 kbytes/second")
    owner.commit_changes(make_bulk_upserts(10_000, 200))
    paused_peers = [] if IS_CONTROL else peers[:2]
    for peer in paused_peers:
        peer.pause()
    time.sleep(1)
    writing = pool.submit(restart_and_write, owner)
    time.sleep(PAUSE_S - 1)
    for peer in paused_peers:
        peer.resume()
    samples = sample_values(lambda: [peer.get_route_ids("web") for peer in peers], 22)
    writing.result()
has_changed_route = any(route_ids != ["web-1"] for _, answers in samples for route_ids in answers)
report_result(has_changed_route, f"the peers' fresh routes (None if stale) by time since the pause's end: {samples}")
