"""A second host that starts with a copy of a live server's configuration unroutes that server in the whole fleet.

Promise: crates/zroute-proto/README.md, docs/concepts.md, docs/configuration.md, docs/guarantees.md (a namesake of a
live server exits at its start), docs/guarantees.md.
Trigger: a cloned host has the same `node` and `advertise-addr` as a live server, and its own socket. As under the
packaged unit, its agent is restarted 0.5 s after each exit. Nobody writes to it.
Expected: the clone is refused, and the original server's instance stays routed.
Got: the name check compares only addresses, so the clone becomes ready and opens an epoch with its own boot ID. It
exits after 3 s, but is back before the original may open an epoch. All other servers answer fresh and empty throughout.
--same-boot gives the clone the original's boot ID, as in a second container on one host.
--control gives the clone its own `advertise-addr`.
"""

# case: fixed K11
# case: fixed K11 -- --same-boot

import sys
import time

from delayed_network import DelayedNetwork
from harness import GOSSIP_PORT, Fleet, make_upsert, report_result
from inspection import get_answers
from lifecycle import move_to_new_host

OBSERVATION_S, RESTART_DELAY_S = 30, 0.5

network, fleet = DelayedNetwork(), Fleet(6)
with fleet:
    owner, observers = fleet.nodes[5], fleet.nodes[:5]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    clone = fleet.add_node("clone", owner.region)
    move_to_new_host(clone, owner.name)
    if "--same-boot" in sys.argv:
        clone.command_prefix = []
    if "--control" not in sys.argv:
        clone.extra_arguments.append(f"--advertise-addr={owner.ip}:{GOSSIP_PORT}")
    network.set_region_rtts(fleet.nodes, {("nrt", "syd"): 100, ("nrt", "iad"): 150, ("syd", "iad"): 200})
    time.sleep(3)
    start_at = time.monotonic()
    deadline, answers, exit_count = start_at + OBSERVATION_S, [], 0
    while (now := time.monotonic()) < deadline:
        if clone.process and not clone.is_running():
            clone.process, exit_count, start_at = None, exit_count + 1, now + RESTART_DELAY_S
        if not clone.process and now >= start_at:
            clone.start()
        answers += get_answers(observers, "web").values()
        time.sleep(0.1)
    print(observers[0].run_cli("explain", "web").stdout)
    report_result(
        answers.count(["web-1"]) < len(answers),
        f"{answers.count([])} of {len(answers)} answers were fresh and empty, "
        f"and {answers.count(None)} stale; the clone exited {exit_count} times",
    )
