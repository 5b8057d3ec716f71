"""A retired host's agent that starts beside its replacement turns the replacement's running instance into `stopped`.

Promises: P1, docs/guarantees.md (a healthy server's routes stay; "the later write by their clocks wins").
Trigger: a server's agent ends, and its name starts on another host. The old agent is started again without a reboot, and
waits 12 s in its name check. Meanwhile a client writes `web-1` as running on the replacement, as in step 2 of the runbook's
"Lost disk". No network fault, no wrong clock, and no client ever writes a stop.
--restart-loop restarts the old agent after each exit, like the packaged unit, and writes during its second start.
--replace writes with `PUT /v1/instances`.
Expected: `web-1` stays running and routed.
--control does not start the old agent.
"""

# case: fixed K300

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, is_dead
from lifecycle import move_to_new_host, wait_for_writes
from polling import is_true_within

with Fleet(4) as fleet:
    original, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    original.kill()
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead")
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([make_upsert("api-1", "api")])
    time.sleep(1)
    if not IS_CONTROL:
        original.start(peers)
        if "--restart-loop" in sys.argv:
            wait_until(lambda: not original.is_running(), 30, "the original exits")
            time.sleep(0.5)
            original.start(peers)
    time.sleep(3)
    row = {"id": "web-1", "app": "web", "address": "127.0.0.3:8080", "state": "running"}
    if "--replace" in sys.argv:
        assert replacement.send_request("PUT", "/v1/instances", {"instances": [row]})[0] == 200
    else:
        replacement.commit_changes([{"op": "upsert", **row}])
    wait_until(lambda: all(peer.get_route_ids("web") == ["web-1"] for peer in peers), 5, "web-1 is routed")
    is_true_within(lambda: not original.is_running(), 25)
    time.sleep(5)
    answers = [(node.get_route_ids("web"), get_states(node, "web")) for node in (replacement, *peers)]
report_result(any(routes != ["web-1"] for routes, _ in answers), f"fresh routes and states: {answers}")
