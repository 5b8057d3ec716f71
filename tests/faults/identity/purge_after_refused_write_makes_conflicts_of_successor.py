"""After a purge for lack of space, an absent peer's return unroutes every instance of a new server with a reused name.

Promises: docs/runbook.md (Dead server): "A new server with that name and an empty disk starts without those rows"; P1.
docs/guarantees.md gives two histories only to a server that has lost its disk or replaces one that is only cut off.
Trigger: while one of four agents is stopped, a server leaves. Each running peer then refuses one write with 507
`over_quota`. A new server takes the name, and replaces its rows as docs/deployment.md requires. The stopped agent
starts.
--retention instead waits until a `retention` of 20 s has purged the name. --control omits the purge.
Expected: the new server's instance stays routed.
Got: it becomes a conflict on every server, and its app has fresh empty answers until it is written again.
Cause: crates/zroute-proto/src/writer/plan.rs:523 records a shortage, and node/membership.rs:137 then purges the removed
member's history. The successor's writer therefore lacks it in its base. When the absent peer brings it back, the
removal hides its rows, but identity/history.rs:451 (iter_possible_deletes) still counts its replacement marker as
concurrent.
"""

# case: fixed K1140 -- --retention

import json
import signal
import sys
import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, get_member, run_checked
from lifecycle import start_nodes

USES_RETENTION = "--retention" in sys.argv and not IS_CONTROL


def replace_rows(node, instance_id):
    run_checked(node, "apply", "--replace", "-", input=json.dumps(make_upsert(instance_id, "web")))


with Fleet(4, ["nrt"], ["--retention=20s" if USES_RETENTION else "--max-table-rows=1000"]) as fleet:
    *peers, absent_peer, owner = fleet.nodes
    replace_rows(owner, "web-old")
    run_checked(owner, "wait")
    absent_peer.kill(signal.SIGTERM)
    run_checked(owner, "leave")
    owner.process.wait(20)
    delete_state(owner)
    wait_until(lambda: not any(get_member(peer, owner.name) for peer in peers), 30, "the leave")
    for peer in [] if IS_CONTROL or USES_RETENTION else peers:
        changes = [make_upsert(f"job-{index}", "job") for index in range(2000)]
        status, body = peer.send_request("POST", "/v1/transactions", {"changes": changes})
        assert status == 507, f"status {status}: {body!r}"
    time.sleep(25 if USES_RETENTION else 3)
    start_nodes(owner)
    replace_rows(owner, "web-new")
    wait_until(lambda: all(peer.get_route_ids("web") == ["web-new"] for peer in peers), 20, "the successor is routed")
    start_nodes(absent_peer)
    fleet.wait_for_equal_digests(30)
    time.sleep(3)
    answers = get_answers(fleet.nodes, "web")
    report_result(any(answer != ["web-new"] for answer in answers.values()), f"the answers are {answers}")
