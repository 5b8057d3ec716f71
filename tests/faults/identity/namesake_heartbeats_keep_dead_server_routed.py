"""A starting agent sends heartbeats for a name that it has not been granted, which keeps a dead server routed.

Promise: P7, crates/zroute-proto/README.md (a dead server's instances are unroutable everywhere within 15 s),
crates/zroute-proto/README.md, docs/guarantees.md, docs/runbook.md.
Trigger: a server dies, and within 7 s an agent with its name starts at another address (a replacement host, or the same
disk after a reboot with a new address). As under the packaged unit, that agent is restarted whenever it exits. With
--namesake-first, the second agent is a misconfigured one that is already in that loop when the server dies.
Expected: the dead server's instance is unrouted within 15 s, and the new agent joins.
Got: all servers give fresh routes to the dead instance for as long as the loop runs. The new agent exits every 12 s
with "another live agent has the node name", although it is the only process with that name.
--control starts the second agent 10 s after the death.
"""

# case: fixed K10
# case: fixed K10 -- --namesake-first

import sys
import time

from harness import Fleet, make_upsert, report_result
from inspection import get_answers, get_member
from lifecycle import move_to_new_host

DEATH_BOUND_S, OBSERVATION_S, RESTART_DELAY_S = 15, 45, 1

with Fleet(6) as fleet:
    owner, observers = fleet.nodes[5], fleet.nodes[:5]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    time.sleep(3)
    namesake = fleet.add_node("namesake", owner.region)
    move_to_new_host(namesake, owner.name)
    if "--namesake-first" in sys.argv:
        namesake.start()
        time.sleep(5)
    owner.kill()
    killed_at = time.monotonic()
    start_at = killed_at + (10 if "--control" in sys.argv else 3)
    last_routed_s, exit_count = 0.0, 0
    while (now := time.monotonic()) < killed_at + OBSERVATION_S:
        if namesake.process and not namesake.is_running():
            namesake.process, exit_count, start_at = None, exit_count + 1, now + RESTART_DELAY_S
            print(f"{now - killed_at:.1f} s: {namesake.log_path.read_text().splitlines()[-1]}")
        if not namesake.process and now >= start_at:
            namesake.start()
        if ["web-1"] in get_answers(observers, "web").values():
            last_routed_s = now - killed_at
        time.sleep(0.1)
    print(get_answers(observers, "web"), get_member(observers[0], owner.name))
    report_result(
        last_routed_s > DEATH_BOUND_S,
        f"the last fresh route to the dead server's instance was {last_routed_s:.1f} s "
        f"after its death (observed for {OBSERVATION_S} s); the new agent exited {exit_count} times",
    )
