"""A follower that returns to 0.4.0 discards its table, and routes to an instance that it has seen stop.

Promise (docs/followers.md): after a restart with its table, no stop is undone and no version goes backward.
Trigger: one of a follower's two upstreams is cut off from its fleet. The follower shows a stop through the other one.
It then restarts as 0.4.0 (ZROUTE_0_4_0_BIN_DIR) with its table, and connects to the first upstream in its list.
Expected: it gives no route to the stopped instance.
Observed: 0.4.0 takes the key fingerprints in the table's state for a part of the cluster's name, starts without the
table, and gives a fresh route to the stopped instance.
--control restarts the same release.
"""

# case: fixed K1311

import os
import signal
import time
from pathlib import Path

import followers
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
    follower.kill(signal.SIGTERM)
    if not IS_CONTROL:
        followers.ZROUTE = Path(os.environ["ZROUTE_0_4_0_BIN_DIR"]) / "zroute"
    follower.launch([lagging_upstream, upstream])
    samples = sample_values(lambda: follower.get_route_ids("web"), 10)
    follower.kill()
    has_discarded_table = "without the previous table" in follower.log_path.read_text()
report_result(
    any(route_ids for _, route_ids in samples),
    f"table discarded: {has_discarded_table}; fresh routes after the restart (None if stale): {samples}",
)
