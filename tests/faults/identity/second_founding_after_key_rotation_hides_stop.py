"""A replacement that has founded a second fleet after a key rotation must still get the original's deletes and drain.

Promises: P1, P6; docs/guarantees.md (Conflicts). Its agents get the inputs of moved_host_passes_cluster_check_and_deletes_rows.py
--pair, so it fails with any rule that keeps that host out (K304).
Trigger: a fleet of two is cut off. A replacement of one server starts with `bootstrap` and the fleet's next key, three servers
join it, and it writes `web-1`. A client then replaces all rows of the original by none. The two reboot with that key, and the cut ends.
--drain drains the original instead.
Expected: no server routes to `web-1`.
"""

# case: fixed K304
# case: fixed K304 -- --drain

import sys
import time

from cluster_keys import create_key_file
from harness import Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from lifecycle import move_to_new_host, wait_for_writes
from polling import is_true_within

with Fleet(2) as fleet:
    original_nodes = list(fleet.nodes)
    original = original_nodes[0]
    time.sleep(3)
    next_key_file = create_key_file(fleet, "next.key")
    replacement, *new_peers = (fleet.add_node(f"new{index}", original.region) for index in range(4))
    move_to_new_host(replacement, original.name)
    fleet.cut_network(original_nodes)
    for node in (replacement, *new_peers):
        node.key_file = next_key_file
        node.start([] if node is replacement else [replacement], bootstrap=node is replacement)
        wait_for_writes(node)
    replacement.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: all(peer.get_route_ids("web") for peer in new_peers), 20, "the second fleet routes")
    if "--drain" in sys.argv:
        run_checked(original, "drain")
    else:
        assert original.send_request("PUT", "/v1/instances", {"instances": []})[0] == 200
    for node in original_nodes:
        node.simulate_reboot()
        node.key_file = next_key_file
    for node in original_nodes:
        node.start(new_peers)
    wait_for_writes(original)
    fleet.heal_network()
    wait_until(lambda: not (original.is_running() and replacement.is_running()), 35, "one of the namesakes exits")
    is_true_within(lambda: all(peer.get_route_ids("web") == [] for peer in new_peers), 15)
    routes = [peer.get_route_ids("web") for peer in new_peers]
report_result(any(ids != [] for ids in routes), f"fresh routes: {routes}")
