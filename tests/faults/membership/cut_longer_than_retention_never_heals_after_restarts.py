"""A cut that outlasts `retention` never heals if the agents restart meanwhile and the seed is down.

Promise: a cut of any length heals by itself, parts of a fleet that restart apart merge without a seed, and an empty
answer is fresh only if no instance runs (P8, crates/zroute-proto/README.md, docs/guarantees.md, docs/protocol.md).
Trigger: the only seed is down, two regions are cut for over twice `retention`, and each agent restarts after the purge.
Expected: every server routes to both instances 30 s after the heal (125 s with --full).
--control: no agent restarts.
"""

# case: fixed K125

import signal
import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from inspection import get_answers
from polling import measure_wait

TIMEOUT_S = 125 if "--full" in sys.argv else 30


def has_both_routes(node):
    return sorted(node.get_route_ids("web") or []) == ["web-nrt", "web-syd"]


with Fleet(5, ("nrt", "nrt", "nrt", "syd", "syd"), ["--retention=10s"]) as fleet:
    seed, *nodes = fleet.nodes
    for node in nodes[::2]:
        node.commit_changes([make_upsert(f"web-{node.region}", "web")])
    fleet.wait_for_all(has_both_routes, 10, "both instances are routed")

    seed.kill()
    fleet.cut_network(nodes[2:])
    fleet.wait_for_all(lambda node: len(node.get_json("/v1/members")["members"]) == 2, 40, "the other side is purged")
    for node in [] if "--control" in sys.argv else nodes:
        node.kill(signal.SIGTERM)
        node.start([seed])
        wait_until(node.is_ready, 40, f"{node.name} is ready")
    # A restarted agent dials stored addresses of unknown members for one more `retention`.
    time.sleep(14)
    fleet.heal_network()

    delay_s = measure_wait(lambda: all(map(has_both_routes, nodes)), TIMEOUT_S)
    if delay_s is None:
        report_result(True, f"fresh routes {TIMEOUT_S} s after the heal: {get_answers(nodes, 'web')}")
    report_result(False, f"the sides merged {delay_s:.1f} s after the heal")
