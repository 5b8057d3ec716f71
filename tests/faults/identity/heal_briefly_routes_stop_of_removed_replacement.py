"""At the heal, servers that have shown a removed replacement's stop route to that instance on the original.

Promises: P6; docs/guarantees.md ("The original's rows whose ids the replacement has changed are in doubt").
Trigger: a server is cut off and replaced. The replacement stops `web-1`, dies, and is removed. The cut heals.
--control omits the removal.
Expected: no server that has shown the stop ever routes to `web-1`.
"""

# case: fixed K502

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, is_dead, run_checked
from lifecycle import move_to_new_host, wait_for_writes
from polling import sample_values

with Fleet(4, regions=["nrt"]) as fleet:
    original, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    fleet.cut_network([original])
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead")
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: all(get_states(peer, "web") == {"web-1": "stopped"} for peer in peers), 20, "the stop")
    replacement.kill()
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the replacement counts as dead")
    if not IS_CONTROL:
        run_checked(peers[0], "member", "remove", original.name)
    time.sleep(1)
    fleet.heal_network()
    samples = sample_values(lambda: sum(bool(peer.get_route_ids("web")) for peer in peers), 14, 0.003)
report_result(any(count for _, count in samples), f"(seconds since the heal, peers with a fresh route): {samples}")
