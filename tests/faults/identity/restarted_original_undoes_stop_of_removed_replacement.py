"""A cut-off original whose agent has restarted undoes the later stop of its removed replacement.

Promises: P6; docs/guarantees.md ("The original's rows whose ids the replacement has changed are in doubt").
Trigger: a server is cut off and replaced. The original's agent restarts, and changes `web-1`. Then the replacement stops
`web-1`, dies, and is removed. The cut heals.
--control omits the restart. --no-removal omits the removal.
Expected: no server routes to `web-1`.
"""

# case: fixed K501

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, is_dead, run_checked
from lifecycle import move_to_new_host, wait_for_writes

with Fleet(5, regions=["nrt"]) as fleet:
    original, neighbor, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web"), make_upsert("api-1", "api")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    fleet.cut_network([original, neighbor])
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead")
    replacement.start(peers)
    wait_for_writes(replacement)
    if not IS_CONTROL:
        original.kill()
        original.start([neighbor, *peers])
        wait_for_writes(original)
    original.commit_changes([make_upsert("web-1", "web", weight=7)])
    time.sleep(1)
    replacement.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: all(get_states(peer, "web") == {"web-1": "stopped"} for peer in peers), 20, "the stop")
    replacement.kill()
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the replacement counts as dead")
    if "--no-removal" not in sys.argv:
        run_checked(peers[0], "member", "remove", original.name)
    fleet.heal_network()
    wait_until(lambda: not any(is_dead(peer, original) for peer in peers), 30, "the heal")
    time.sleep(10)
    routes = {node.name: node.get_route_ids("web") for node in fleet.get_running_nodes()}
report_result(any(routes.values()), f"fresh routes: {routes}")
