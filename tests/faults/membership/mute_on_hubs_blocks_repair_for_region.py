"""A mute on the two hubs of a region stops all repair of that owner's rows on the region's other servers.

Promises: docs/cli.md, docs/quarantine.md (a mute acts on one agent alone), P1, P3, P8, docs/concepts.md (a fresh
answer's routes are running).
Trigger: `zroute mute OWNER` on two servers that are hubs. Then the owner stops one instance and starts another during a
network cut of 0.5 s, and its agent restarts. --cut-only uses a cut of 4 s and no restart, which shows it in about half
of the runs.
--control mutes on two servers that are no hubs.
Expected: after the heal, the servers that have muted nobody route only to the new instance.
Got: they give the stopped instance as a fresh route for as long as the mutes last (--full-wait waits 130 s).
"""

# case: fixed K1
# case: fixed K1 -- --cut-only

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_metric, run_checked
from polling import is_true_within

IS_CUT_ONLY = "--cut-only" in sys.argv
CUT_S = 4 if IS_CUT_ONLY else 0.5
TIMEOUT_S = 130 if "--full-wait" in sys.argv else 45

with Fleet(7, regions=["syd"] + ["nrt"] * 6) as fleet:
    owner, *region = fleet.nodes
    owner.commit_changes([make_upsert("old", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["old"], 20)
    time.sleep(8)
    wait_until(lambda: sum(get_metric(node, "zroute_hub") for node in region) == 2, 20, "two hubs")
    hubs = [node for node in region if get_metric(node, "zroute_hub")]
    muting_nodes = [node for node in region if node not in hubs][:2] if IS_CONTROL else hubs
    observers = [node for node in region if node not in muting_nodes]
    for node in muting_nodes:
        run_checked(node, "mute", owner.name)

    fleet.cut_network([owner])
    time.sleep(CUT_S / 2)
    owner.commit_changes([make_upsert("old", "web", "stopped"), make_upsert("new", "web")])
    time.sleep(CUT_S / 2)
    if not IS_CUT_ONLY:
        owner.kill()
    fleet.heal_network()
    if not IS_CUT_ONLY:
        owner.start(hubs)

    has_converged = is_true_within(lambda: all(node.get_route_ids("web") == ["new"] for node in observers), TIMEOUT_S)
    answers = {node.name: node.get_route_ids("web") for node in observers}
report_result(
    not has_converged,
    f"mutes on {[node.name for node in muting_nodes]}; fresh routes of the other servers "
    f"up to {TIMEOUT_S} s after the heal (None is stale): {answers}",
)
