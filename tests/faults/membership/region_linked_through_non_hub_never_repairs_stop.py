"""A region whose only link to the fleet ends at a server that is no hub never repairs a missed stop.

Promise: an acknowledged write reaches every connected server, a comparison every 2 s repairs what flooding missed, no
role affects correctness, and a fresh answer's routes are running (P1, P8, docs/concepts.md, docs/protocol.md).
Trigger: in a partial cut only one server of nrt, which is no hub, reaches syd, and only syd reaches iad. The owner in
iad is then cut off for 3 s, and stops an instance meanwhile.
Expected: no server routes to the instance 20 s after the owner's cut has ended (125 s with --full).
--control: the server of nrt that reaches syd is a hub.
"""

# case: fixed K108

import sys
import time

from harness import GOSSIP_PORT, Fleet, make_upsert, report_result, run_nft, wait_until
from inspection import get_answers, is_hub
from polling import measure_wait

TIMEOUT_S = 125 if "--full" in sys.argv else 20

with Fleet(5, ("nrt", "nrt", "nrt", "syd", "iad")) as fleet:
    *local_nodes, relay, owner = fleet.nodes
    wait_until(lambda: sum(map(is_hub, local_nodes)) == 2, 20, "nrt has two hubs")
    gateway = next(node for node in local_nodes if is_hub(node) == ("--control" in sys.argv))
    blocked_pairs = [(a, b) for a in local_nodes for b in (relay, owner) if (a, b) != (gateway, relay)]
    addresses = ", ".join(f"{a.ip} . {b.ip}, {b.ip} . {a.ip}" for a, b in blocked_pairs)
    # heal_network() does not flush this table.
    run_nft(
        "table ip partial { chain input { type filter hook input priority 0; "
        f"udp dport {GOSSIP_PORT} ip saddr . ip daddr {{ {addresses} }} drop; }}; }}"
    )
    time.sleep(10)
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20, "web-1 is routed in the partial cut")

    fleet.cut_network([owner])
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    time.sleep(3)
    fleet.heal_network()

    delay_s = measure_wait(lambda: all(node.get_route_ids("web") == [] for node in fleet.nodes), TIMEOUT_S)
    if delay_s is None:
        warnings = [warning for node in local_nodes for warning in node.get_json("/v1/status")["warnings"]]
        report_result(True, f"fresh routes after {TIMEOUT_S} s: {get_answers(fleet.nodes, 'web')}; {warnings=}")
    report_result(False, f"the stop reached every server {delay_s:.1f} s after the owner's cut ended")
