"""The reboot of one server unroutes all instances of another, whose name an early purged server has had.

Promises: MEM-6 (a removed name with an empty disk starts anew), MEM-2 and FRESH-3 (a healthy server stays routed), and
the checkpoint's invariant 3 in crates/zroute-proto/README.md (it outlives no purge).
Trigger: the fleet is at `max-table-rows`. A server that has once replaced all its rows dies, and `member remove` frees
its space, as in the runbook. A new server takes its name and runs an instance. Then a peer reboots.
Expected: the instance stays routed.
Got: it becomes a conflict on every server, and its app gets fresh empty answers until a rewrite.
Cause: `purge_rows` (zroute-proto/src/replicas/membership.rs) leaves the owner's pages in the checkpoint, where they
expire only with `retention`. The peer restores them as a concurrent history, and `iter_possible_deletes`
(identity/history.rs) applies its replacement to the new server's rows, although the removal hides that writer.
With --stop, the removed server has also stopped an instance with the id that the new one runs.
--control omits the writes that exceed the limit, so no server purges the rows.
"""

# case: fixed K1106
# case: fixed K1106 -- --stop

import sys
import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, is_dead, run_checked
from lifecycle import start_nodes
from workloads import make_bulk_upserts, send_changes

with Fleet(3, extra_arguments=["--max-table-rows=900"]) as fleet:
    server, *peers = fleet.nodes
    rows = [{key: value for key, value in row.items() if key != "op"} for row in make_bulk_upserts(800)]
    assert server.send_request("PUT", "/v1/instances", {"instances": rows})[0] == 200
    if "--stop" in sys.argv:
        server.commit_changes([make_upsert("web-1", "web", "stopped")])
    fleet.wait_for_equal_digests(20)
    server.simulate_reboot()
    wait_until(lambda: all(is_dead(peer, server) for peer in peers), 30, "the server counts as dead")
    for peer in [] if IS_CONTROL else peers:
        assert send_changes(peer, make_bulk_upserts(400))[0] == 507, "the table is not full"
    run_checked(peers[0], "member", "remove", server.name)
    time.sleep(1)
    for peer in [] if IS_CONTROL else peers:
        wait_until(lambda peer=peer: send_changes(peer, make_bulk_upserts(400))[0] == 200, 20, "the write fits")
    delete_state(server)
    start_nodes(server)
    server.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web"), 20, "the instance of the new server is routed")
    time.sleep(2)
    peers[0].simulate_reboot()
    start_nodes(peers[0])
    time.sleep(10)
    answers = get_answers(fleet.nodes, "web")
    verdict = peers[1].get_json("/v1/explain/web-1")["instances"][0]["verdict"]
    report_result(any(answer != ["web-1"] for answer in answers.values()), f"routes: {answers}; web-1 is {verdict}")
