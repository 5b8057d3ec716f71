"""After a heal and a removal, the host that had exited routes an instance that every server has unrouted.

Promises: P6.
Trigger: a server is cut off and replaced. The replacement writes `web-1`, and the original then deletes it. At the heal
the replacement exits, and no server routes the row. The original dies and is removed.
The replacement's agent starts again. No disk is lost, and no backup is restored.
--replace deletes it with a replacement of all rows.
--control omits the removal.
Expected: no server routes to `web-1`.
"""

# case: fixed K350

import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked
from lifecycle import move_to_new_host, wait_for_writes
from polling import is_true_within

with Fleet(4, regions=["nrt"]) as fleet:
    original, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web"), make_upsert("api-1", "api")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    move_to_new_host(replacement, original.name)
    fleet.cut_network([original])
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead")
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: all(peer.get_route_ids("web") for peer in peers), 20, "the write arrives")
    time.sleep(1)
    if "--replace" in sys.argv:
        row = {"id": "api-1", "app": "api", "address": "127.0.0.2:8080", "state": "running"}
        assert original.send_request("PUT", "/v1/instances", {"instances": [row]})[0] == 200
    else:
        original.commit_changes([{"op": "delete", "id": "web-1"}])
    fleet.heal_network()
    wait_until(lambda: not replacement.is_running(), 30, "the replacement exits")
    replacement.kill()
    fleet.wait_for_all(lambda node: node.get_route_ids("api") and node.get_route_ids("web") == [], 20, "the delete")
    fleet.wait_for_equal_digests(20)
    original.kill()
    wait_until(lambda: all(is_dead(peer, original) for peer in peers), 30, "the original counts as dead again")
    if not IS_CONTROL:
        run_checked(peers[0], "member", "remove", original.name)
    time.sleep(1)
    replacement.start(peers)
    wait_for_writes(replacement)
    time.sleep(3)
    is_true_within(lambda: all(peer.get_route_ids("web") for peer in peers), 3)
    routes = [node.get_route_ids("web") for node in fleet.get_running_nodes()]
report_result(any(routes), f"fresh routes on each server: {routes}")
