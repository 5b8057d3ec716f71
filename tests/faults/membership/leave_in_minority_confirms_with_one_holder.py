"""In a fleet of five, `leave` succeeds with one peer in reach, so the loss of that peer undoes it.

Promise: docs/runbook.md (Retiring a server: `leave` exits with 3 once two peers have stored it; an agent that cannot reach its peers refuses).
Trigger: a cut leaves the leaving server with one of its four peers. That peer's host is lost before the heal.
Expected: the leave fails, or two peers have its deletes and its removal.
Got: the command succeeds and the agent exits with 3. The others keep the server as a dead member, with its running row.
--control leaves the server with two peers, and loses one of them.
"""

# case: fixed K1102

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_member, get_states, is_dead

with Fleet(5, ["nrt"]) as fleet:
    leaver, lost_peer, *_, observer = fleet.nodes
    leaver.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web"), 20)
    side = fleet.nodes[: 3 if IS_CONTROL else 2]
    fleet.cut_network(side)
    wait_until(lambda: is_dead(leaver, observer) and leaver.is_ready(), 40, "the other side counts as dead")
    time.sleep(3)
    if leaver.run_cli("leave").returncode != 0:
        report_result(False, "the leave has failed")
    exit_status = leaver.process.wait(20)
    lost_peer.kill()
    fleet.heal_network()
    wait_until(lambda: not is_dead(observer, fleet.nodes[2]), 60, "the survivors are connected")
    time.sleep(10)
    status, states = get_member(observer, leaver.name).get("status"), get_states(observer, "web")
    report_result(bool(status or states), f"exit status {exit_status}; the member is {status}, with the rows {states}")
