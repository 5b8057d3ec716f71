"""After two agents with one name have met, the survivor's running instances are unrouted for a reboot that never
happened.

Promise: crates/zroute-proto/README.md, docs/concepts.md, docs/guarantees.md (the later process exits),
docs/guarantees.md (only a host's reboot unroutes its rows), docs/api.md.
Trigger: a server, whose agent has restarted once since it wrote its rows, is cut off. Meanwhile an agent with the same
name starts on another host and writes one row. The cut heals, and the later agent exits as documented.
Expected: the survivor's two instances, which ran throughout, are routed again.
Got: every server, the survivor included, answers fresh and empty until a client writes each row again. `zroute explain`
says that the host has rebooted.
--control leaves the second agent's write out.
"""

# case: fixed K20

import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from inspection import get_answers
from lifecycle import move_to_new_host

with Fleet(6) as fleet:
    owner, nodes = fleet.nodes[5], fleet.nodes[:]
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("web-2", "web", address="127.0.0.2:8081")])
    owner.kill()
    owner.start()
    fleet.wait_for_all(lambda node: node.is_ready() and len(node.get_route_ids("web") or []) == 2, 20)
    time.sleep(3)
    namesake = fleet.add_node("namesake", owner.region)
    move_to_new_host(namesake, owner.name)
    fleet.cut_network([owner])
    time.sleep(10)
    namesake.start()
    wait_until(namesake.is_ready, 30, "the second agent is ready")
    if "--control" not in sys.argv:
        namesake.commit_changes([make_upsert("api-1", "api", address="127.0.0.3:8080")])
    time.sleep(2)
    fleet.heal_network()
    wait_until(lambda: owner.is_running() and not namesake.is_running(), 20, "the later agent exits")
    time.sleep(25)
    answers = get_answers(nodes, "web")
    print(nodes[0].run_cli("explain", "web").stdout)
    report_result(
        any(answer != ["web-1", "web-2"] for answer in answers.values()), f"routes 25 s after the heal: {answers}"
    )
