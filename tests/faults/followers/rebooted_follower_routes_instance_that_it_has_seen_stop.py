"""A follower that loses its table routes again to an instance that it has seen stop.

Promises: the brief (a node that has seen a stop never routes to it, and sees no version go backward), P2, P6.
Trigger: one of a follower's two upstreams is cut off from its fleet. The follower shows a stop through the other one.
Its host then reboots, which deletes its table, and it connects to the first upstream in its list.
Expected: it gives no route to the stopped instance.
Got: a fresh route with the version from before the stop, until that upstream counts the owner as overdue.
--control keeps the table.
"""

# case: fixed U4

import time

from followers import Follower
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import sample_values

with Fleet(3) as fleet:
    owner, lagging_upstream, upstream = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    follower = Follower(fleet, 0, [upstream, lagging_upstream])
    wait_until(lambda: follower.get_route_ids("web") == ["web-1"], 10, "the follower routes web-1")
    assert follower.is_following(upstream)
    time.sleep(2)
    fleet.cut_network([lagging_upstream])
    assert owner.send_request("POST", "/v1/stop", {"ids": ["web-1"]})[0] == 200
    wait_until(lambda: follower.get_route_ids("web") == [], 2, "the follower shows the stop")
    follower.kill()
    if not IS_CONTROL:
        follower.table_path.unlink()
    follower.launch([lagging_upstream, upstream])
    samples = sample_values(lambda: follower.get_route_ids("web"), 10)
    follower.kill()
report_result(any(route_ids for _, route_ids in samples), f"fresh routes after the restart (None if stale): {samples}")
