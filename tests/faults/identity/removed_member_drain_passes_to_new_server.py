"""A new server that reuses a removed server's name starts drained.

Promise: docs/runbook.md (removing a dead member purges it everywhere), docs/api.md, docs/guarantees.md (a drain is
requested on that server).
Trigger: a server is retired in the usual way: `zroute drain`, stop, `zroute member remove`. A new host with an empty
disk then joins under the same name, and writes a running instance.
Expected: the instance is routed.
Got: every server answers fresh and empty, because the new server has adopted the drain from the hidden removal marker.
--control leaves the drain out.
"""

# case: fixed K9

import signal
import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, get_member
from lifecycle import move_to_new_host
from polling import measure_wait

with Fleet(4) as fleet:
    observer, retired = fleet.nodes[0], fleet.nodes[3]
    retired.commit_changes([make_upsert("web-1", "web")])
    if "--control" not in sys.argv:
        retired.run_cli("drain", check=True)
    time.sleep(2)
    retired.kill(signal.SIGTERM)
    fleet.wait_for_all(lambda node: get_member(node, retired.name)["status"] == "dead", 20)
    observer.run_cli("member", "remove", retired.name, check=True)
    fleet.wait_for_all(lambda node: not get_member(node, retired.name), 10)
    new_server = fleet.add_node("new", retired.region)
    move_to_new_host(new_server, retired.name)
    new_server.start()
    wait_until(new_server.is_ready, 30)
    new_server.commit_changes([make_upsert("web-2", "web")])
    elapsed_s = measure_wait(lambda: observer.get_route_ids("web") == ["web-2"], 15)
    print(observer.run_cli("explain", "web").stdout)
    report_result(
        elapsed_s is None, f"routes to the new server's instance: {get_answers(fleet.get_running_nodes(), 'web')}"
    )
