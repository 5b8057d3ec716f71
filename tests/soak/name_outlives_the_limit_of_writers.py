"""A name that has had 8,192 writers refuses all writes for good, stops included.

Promises: P1, and docs/runbook.md (Too many writers).
Trigger: 8,300 writes fail since the log was deleted, and each repetition takes a new writer.
Expected: every repetition succeeds, and all servers keep the row and the mute of the first writer.
--control has 100 such writes.
"""

# case: fixed soak U8

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, run_checked
from lifecycle import restart_node
from workloads import send_changes

with Fleet(3, ["nrt"]) as fleet:
    owner, peer, muted_peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    muted_peer.commit_changes([make_upsert("api-1", "api")])
    run_checked(owner, "mute", muted_peer.name)
    for index in range(100 if IS_CONTROL else 8300):
        changes = [make_upsert("job-1", "job", ("running", "stopped")[index % 2])]
        (owner.data_directory / "rows.log").unlink()
        assert send_changes(owner, changes)[0] == 507, "the write to the deleted log has not failed"
        status, body = send_changes(owner, changes)
        if status != 200:
            report_result(True, f"write {index} got {status}: {body!r}")
    restart_node(owner)
    peer.simulate_reboot()
    restart_node(peer)
    fleet.wait_for_equal_digests(60)
    answers, muted_routes = get_answers(fleet.nodes, "web"), owner.get_route_ids("api")
    report_result(
        any(answer != ["web-1"] for answer in answers.values()) or muted_routes != [],
        f"the answers are {answers}, and the owner's routes to the muted server {muted_routes}",
    )
