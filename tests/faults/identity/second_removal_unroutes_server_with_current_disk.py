"""A server that has outlived the removal of its replacement loses its routes when it returns from a later removal.

Promises: G2; docs/runbook.md (a server that returns joins again with the rows of its own disk); as K350.
Trigger: a server is cut off and replaced. The replacement writes an unrelated row, ends, and is removed. After the heal
the original writes `web-1` again, as K350 requires.
Later the original's agent is down, is removed, and starts again with its disk and table.
--control omits the second removal.
Expected: every server routes to `web-1`.
"""

# case: fixed K350

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked
from lifecycle import move_to_new_host, wait_for_writes
from polling import is_true_within

with Fleet(4, regions=["nrt"]) as fleet:
    original, *peers = fleet.nodes

    def wait_for_death():
        wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the name counts as dead")

    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    fleet.cut_network([original])
    wait_for_death()
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([make_upsert("api-1", "api")])
    wait_until(lambda: all(peer.get_route_ids("api") for peer in peers), 20, "the write arrives")
    replacement.kill()
    wait_for_death()
    run_checked(peers[0], "member", "remove", original.name)
    fleet.heal_network()
    wait_until(lambda: not any(is_dead(peer, original) for peer in peers), 30, "the heal")
    time.sleep(5)
    original.commit_changes([make_upsert("web-1", "web"), make_upsert("job-1", "job")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") and node.get_route_ids("job"), 20, "the routes")
    original.kill()
    wait_for_death()
    if not IS_CONTROL:
        run_checked(peers[0], "member", "remove", original.name)
    time.sleep(1)
    original.start(peers)
    wait_for_writes(original)
    fleet.wait_for_all(lambda node: node.get_route_ids("job"), 20, "the original returns")
    is_routed = is_true_within(lambda: all(peer.get_route_ids("web") for peer in peers), 5)
    routes = {node.name: node.get_route_ids("web") for node in fleet.get_running_nodes()}
report_result(not is_routed, f"fresh routes: {routes}")
