"""A server whose log is corrupt takes over the drain of the retired server that had its name before.

Promises: MEM-6 (a removed name with an empty disk has none of the earlier rows, drain and mutes), DUR-2 and STO-1 (the
state of a corrupt log is recovered from the peers).
Trigger: n0 is retired as in the runbook, by `drain` and `leave`. A new server with an empty disk takes its name and
runs an instance. That server reboots with one damaged byte at the start of rows.log, and writes its instance again.
Expected: the instance is routed. No client has drained this server.
Got: the server is drained, and its app gets fresh empty answers everywhere until an undrain.
Cause: a log without a readable checkpoint gives neither `is_first_start` nor a `directory_start`
(zroute-proto/src/node/startup.rs). `join_removal` (writer/identity.rs) therefore takes the process for the removed one,
and `Removal::join_as_owner` (identity/removal.rs) revokes the hidden writers for the whole fleet.
--control deletes the log instead.
"""

# case: fixed K1100

import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_answers, run_checked
from lifecycle import start_nodes

DAMAGED_OFFSET = 40

with Fleet(3) as fleet:
    server, peer, _ = fleet.nodes
    server.commit_changes([make_upsert("old-1", "old")])
    run_checked(server, "drain", "--wait")
    run_checked(server, "leave")
    server.simulate_reboot()
    delete_state(server)
    start_nodes(server)
    server.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web"), 20, "the instance of the new server is routed")
    server.simulate_reboot()
    log_path = server.data_directory / "rows.log"
    content = bytearray(log_path.read_bytes())
    content[DAMAGED_OFFSET] ^= 0xFF
    log_path.write_bytes(content)
    if IS_CONTROL:
        log_path.unlink()
    start_nodes(server)
    server.commit_changes([make_upsert("web-1", "web")])
    run_checked(server, "wait")
    time.sleep(3)
    answers = get_answers(fleet.nodes, "web")
    verdict = peer.get_json("/v1/explain/web-1")["instances"][0]["verdict"]
    report_result(any(answer != ["web-1"] for answer in answers.values()), f"routes: {answers}; web-1 is {verdict}")
