"""An agent restart with another `region` makes all servers answer "fresh and empty" for its running instances.

Promise: docs/guarantees.md (an empty answer is fresh only if the agent knows that no instance runs),
docs/guarantees.md, docs/runbook.md (a short restart changes no route).
Trigger: an agent with an intact disk restarts at once with a corrected region name.
Expected: the route stays, or the answers are stale while the peers fetch the rows again.
Got: every peer gives fresh empty answers for 0.1 to 0.3 s.
--control restarts it with the same region name.
"""

# case: fixed K5

import sys
import time

from delayed_network import DelayedNetwork
from harness import Fleet, make_upsert, report_result
from inspection import get_answers

network, fleet = DelayedNetwork(), Fleet(6)
network.set_region_rtts(fleet.nodes, {("nrt", "syd"): 100, ("nrt", "iad"): 150, ("syd", "iad"): 200})
with fleet:
    owner, observers = fleet.nodes[5], fleet.nodes[:5]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)
    time.sleep(4)
    owner.kill()
    if "--control" not in sys.argv:
        owner.region = "iad2"
    owner.start()
    empty_times: dict[str, list[float]] = {}
    deadline = time.monotonic() + 8
    while (now := time.monotonic()) < deadline:
        for name, answer in get_answers(observers, "web").items():
            if answer == []:
                empty_times.setdefault(name, []).append(now)
        time.sleep(0.005)
    durations_ms = {name: round(1000 * (times[-1] - times[0])) for name, times in empty_times.items()}
    report_result(bool(empty_times), f"milliseconds of fresh empty answers for a running instance: {durations_ms}")
