"""A follower refuses its unchanged upstreams for ever, once all servers whose writes it has seen have left.

Promise: docs/followers.md: a follower continues from its table after a restart or an upstream's failure. Only the table
of another fleet must be deleted.
Trigger: the upstreams run no instances, so they have never written. While the follower is down, a new worker joins and
writes, and the old worker leaves.
Expected: the follower becomes fresh, and routes to the new worker's instance.
Got: it reports that both upstreams share no history with its table, and keeps the deleted instance as its last known
route.
--upstream-restart keeps the follower running. The worker leaves before its successor writes, and the upstream restarts.
--control lets the new worker write before the follower loses its connection.
"""

# case: fixed K1043
# case: fixed K1043 -- --upstream-restart

import signal
import sys

from followers import Follower
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_member, run_checked
from polling import is_true_within

RECOVERY_TIMEOUT_S = 30


def write_new_instance() -> None:
    new_worker.commit_changes([make_upsert("web-2", "web")])


def retire_old_worker() -> None:
    run_checked(old_worker, "leave")
    wait_until(lambda: not any(get_member(node, old_worker.name) for node in upstreams), 20, "the worker is unlisted")


with Fleet(3, ["nrt"]) as fleet:
    *upstreams, old_worker = fleet.nodes
    old_worker.commit_changes([make_upsert("web-1", "web")])
    run_checked(old_worker, "wait")
    follower = Follower(fleet, 0, upstreams)
    new_worker = fleet.add_node("n3", "nrt")
    new_worker.start(upstreams)
    wait_until(new_worker.is_ready, 30, "the new worker is ready")
    if IS_CONTROL:
        write_new_instance()
        wait_until(lambda: "web-2" in (follower.get_route_ids("web") or []), 10, "the follower routes web-2")

    if "--upstream-restart" in sys.argv:
        retire_old_worker()
        upstream = next(node for node in upstreams if follower.is_following(node))
        upstream.kill(signal.SIGTERM)
        upstream.start()
        wait_until(upstream.is_ready, 30, "the upstream is ready")
        write_new_instance()
    else:
        follower.kill(signal.SIGTERM)
        write_new_instance()
        retire_old_worker()
        follower.launch(upstreams)
    wait_until(lambda: all(node.get_route_ids("web") == ["web-2"] for node in upstreams), 10, "the upstreams' routes")

    has_recovered = is_true_within(lambda: follower.get_route_ids("web") == ["web-2"], RECOVERY_TIMEOUT_S)
    answer, status = follower.get_json("/v1/routes/web?stale=true"), follower.get_json("/v1/status")
    report_result(
        not has_recovered,
        f"routes {[route['id'] for route in answer['routes']]}, fresh {status['fresh']}, "
        f"warnings {status['warnings'][:1]}",
    )
