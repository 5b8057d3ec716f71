"""A new server inherits its departed predecessor's lifted drain and deleted row from a peer that was absent.

Promise: docs/runbook.md (Dead server): "A new server with that name and an empty disk starts without those rows, their
drain and their mutes, except for changes that the removing agent had not seen."
Trigger: a server is drained for maintenance, and one of four agents is stopped. The server reboots, deletes its row, is
undrained, and later leaves. Each running peer refuses one write with 507 `over_quota`, which purges the name. A new
server takes it and writes a row. The stopped agent starts. --control omits the reboot.
A shortage no longer purges a server that has left, so --retention instead waits until a `retention` of 10 s has.
Expected: the new server stays undrained, and has only its own row.
Got: it is drained on every server, so its app has fresh empty answers, and it lists the deleted row.
Cause: crates/zroute-proto/src/replicas/settings.rs:119 names only the writers that still have a row or a setting, and
the last one. That relies on the later writer's changes, which the purge at node/membership.rs:137 has deleted.
"""

# case: fixed K1151 -- --retention

import signal
import sys
import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, get_member, get_states, run_checked
from lifecycle import start_nodes

USES_RETENTION = "--retention" in sys.argv

with Fleet(4, ["nrt"], ["--retention=10s" if USES_RETENTION else "--max-table-rows=1000"]) as fleet:
    *peers, absent_peer, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-old", "web")])
    run_checked(owner, "drain", "--wait")
    absent_peer.kill(signal.SIGTERM)
    if not IS_CONTROL:
        owner.simulate_reboot()
        start_nodes(owner)
    run_checked(owner, "delete", "web-old")
    run_checked(owner, "undrain")
    run_checked(owner, "leave")
    owner.process.wait(20)
    delete_state(owner)
    wait_until(lambda: not any(get_member(peer, owner.name) for peer in peers), 30, "the leave")
    for peer in [] if USES_RETENTION else peers:
        changes = [make_upsert(f"job-{index}", "job") for index in range(2000)]
        status, body = peer.send_request("POST", "/v1/transactions", {"changes": changes})
        assert status == 507, f"status {status}: {body!r}"
    time.sleep(15 if USES_RETENTION else 3)
    owner.simulate_reboot()
    start_nodes(owner)
    owner.commit_changes([make_upsert("web-new", "web")])
    wait_until(lambda: all(peer.get_route_ids("web") == ["web-new"] for peer in peers), 20, "the successor is routed")
    start_nodes(absent_peer)
    fleet.wait_for_equal_digests(30)
    time.sleep(3)
    answers, states = get_answers(fleet.nodes, "web"), get_states(owner, "web")
    report_result(
        any(answer != ["web-new"] for answer in answers.values()) or "web-old" in states,
        f"drained is {owner.get_json('/v1/status')['drained']}, the rows are {states}, and the answers are {answers}",
    )
