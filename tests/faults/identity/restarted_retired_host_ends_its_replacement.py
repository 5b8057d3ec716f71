"""A replaced host whose agent starts before its network returns ends its healthy replacement, and all routes of the
name.

Promises: docs/guarantees.md (a restart or cut may cost time, but never a right answer), docs/guarantees.md (a healthy
server's routes stay).
Trigger: a server's agent is down and its host is cut off. A replacement with its name joins and writes its real
instances. The old host's agent is started with its table, writes nothing, and the cut heals.
Expected: the replacement keeps running, and every peer routes to its instance `web-2`.
--control starts the old host's agent after the heal.
"""

# case: fixed K18

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node, wait_for_writes
from polling import is_true_within

with Fleet(4) as fleet:
    original, *peers = fleet.nodes
    original.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replacement = fleet.add_node("replacement", original.region)
    replacement.simulate_reboot()
    replacement.name = original.name
    fleet.cut_network([original])
    original.kill()
    time.sleep(10)
    replacement.start(peers)
    wait_for_writes(replacement)
    replacement.commit_changes([{"op": "delete", "id": "web-1"}, make_upsert("web-2", "web", address="127.0.0.3:8080")])
    if not IS_CONTROL:
        restart_node(original)
    fleet.heal_network()
    if IS_CONTROL:
        original.start(peers)
    is_true_within(lambda: not (original.is_running() and replacement.is_running()), 25)
    time.sleep(15)
    routes = [peer.get_route_ids("web") for peer in peers]
    message = f"fresh routes: {routes}; the old host runs: {original.is_running()}; the replacement: {replacement.is_running()}"
report_result(routes != [["web-2"]] * len(peers), message)
