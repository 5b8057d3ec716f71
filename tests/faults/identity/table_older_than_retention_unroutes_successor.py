"""An agent that starts after being down for longer than `retention` unroutes all instances of a healthy server.

Promises: MEM-6 (a removed name with an empty disk starts anew), MEM-2 and FRESH-3 (a healthy server stays routed).
Trigger: one agent is stopped, and its host keeps running. Meanwhile n0, which has once replaced all its rows, leaves
and is purged, and a new server takes its name and runs an instance. Then the stopped agent starts again.
With --drain, n0 was also drained, and dies without a leave.
Expected: the instance stays routed, as it does if that agent's host has rebooted.
Got: the instance becomes a conflict on every server, or with --drain its server is drained. Its app gets fresh empty
answers until a client repairs that.
Cause: the pages of a checkpoint expire with `retention`, but the replicas of a resumed table do not: `restore_member`
(zroute-proto/src/replicas/saved_state/restore.rs) keeps a member that was alive as unverified, however old the table
is. The new server merges it as a concurrent history.
--control reboots the host of the stopped agent.
"""

# case: fixed K1107
# case: fixed K1107 -- --drain

import signal
import sys
import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, is_dead, run_checked
from lifecycle import start_nodes

IS_DRAINED = "--drain" in sys.argv
RETENTION_S = 10

with Fleet(4, extra_arguments=[f"--retention={RETENTION_S}s"]) as fleet:
    server, absent_peer, observer, _ = fleet.nodes
    row = {"id": "old-1", "app": "old", "address": "127.0.0.2:8080", "state": "running"}
    assert server.send_request("PUT", "/v1/instances", {"instances": [row]})[0] == 200
    if IS_DRAINED:
        run_checked(server, "drain")
    run_checked(server, "wait")
    absent_peer.kill(signal.SIGTERM)
    if IS_CONTROL:
        absent_peer.simulate_reboot()
    wait_until(lambda: is_dead(server, absent_peer), 30, "the stopped agent counts as dead")
    if not IS_DRAINED:
        run_checked(server, "leave")
    server.simulate_reboot()
    delete_state(server)
    time.sleep(RETENTION_S + 12)
    start_nodes(server)
    server.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web"), 20, "the instance of the new server is routed")
    start_nodes(absent_peer)
    time.sleep(10)
    answers = get_answers(fleet.nodes, "web")
    verdict = observer.get_json("/v1/explain/web-1")["instances"][0]["verdict"]
    report_result(any(answer != ["web-1"] for answer in answers.values()), f"routes: {answers}; web-1 is {verdict}")
