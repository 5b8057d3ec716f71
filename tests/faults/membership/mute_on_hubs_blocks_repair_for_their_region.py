"""If a region's two hubs mute an owner, the region's other servers, which do not mute it, never get its missed changes.

Promise: docs/cli.md, docs/quarantine.md, a mute acts "on this agent alone"; P8; docs/protocol.md; docs/protocol.md, "no
role affects correctness"; docs/concepts.md.
Trigger: two of a region's five servers, which happen to be its hubs, mute an owner in another region. The regions are
cut for 2 s (or as many seconds as the first argument says), during which the owner stops web-1 and starts web-2.
Expected: soon after the heal, the other three route to web-2 and not to web-1.
Got: they give web-1 as a fresh route, with no warning, until a hub unmutes the owner. After a cut of 10 s they mask the
owner.
--long waits 125 s.
--control mutes the owner on two servers that are no hubs.
"""

# case: fixed K1

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_hub
from polling import is_true_within

CUT_S = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 2)
TIMEOUT_S = 125 if "--long" in sys.argv else 45


with Fleet(7, ["nrt"] * 2 + ["syd"] * 5) as fleet:
    owner, region = fleet.nodes[0], fleet.nodes[2:]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    wait_until(lambda: sum(map(is_hub, region)) == 2, 20, "the region has two hubs")
    time.sleep(10)
    muting_nodes = [node for node in region if is_hub(node) != IS_CONTROL][:2]
    observers = [node for node in region if node not in muting_nodes]
    for node in muting_nodes:
        assert node.run_cli("mute", owner.name).returncode == 0
    fleet.cut_network(region)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    time.sleep(CUT_S)
    fleet.heal_network()

    def has_converged():
        return all(node.get_route_ids("web") == ["web-2"] for node in observers)

    has_bug = not is_true_within(has_converged, TIMEOUT_S)
    routes, warnings = (
        [node.get_route_ids("web") for node in observers],
        observers[0].get_json("/v1/status")["warnings"],
    )
    for node in muting_nodes:
        node.run_cli("unmute", owner.name)
    report_result(
        has_bug,
        f"fresh routes of the servers without a mute, up to {TIMEOUT_S} s after the heal: {routes}; warnings: {warnings}; "
        f"they converge after the unmute: {is_true_within(has_converged, 15)}",
    )
