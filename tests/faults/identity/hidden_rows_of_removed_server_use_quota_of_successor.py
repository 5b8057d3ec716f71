"""The hidden rows of a removed server count toward the limits of the new server that has its name.

Promises: MEM-6 (a removed name with an empty disk starts without its rows), QUAR-3 (an owner may have 250,000 rows),
docs/runbook.md#dead-server (a removal frees the space after `retention`, or as soon as the table lacks space).
Trigger: a server with 200,000 rows dies and is removed. A new one with its name and an empty disk writes 60,000 rows.
--restarts sets `retention` to 20 s, and restarts the new agent every 10 s for 40 s before that write.
Expected: 200, since no server lists a row of that name.
Got: 507 "the write would raise the rows of this node to 260000". With --restarts, that outlasts the retention period.
Cause: `get_applied_size` (zroute-proto/src/writer/plan.rs) counts rows with the standing `Removed`. Only
`schedule_hidden_row_expiry` (writer/identity.rs) deletes them, by a timer that each process starts again.
--control gives the new server another name. With --restarts, it omits the restarts instead.
"""

# case: fixed K1105

import sys
import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead, run_checked
from lifecycle import restart_node, start_nodes
from workloads import send_changes

HAS_RESTARTS = "--restarts" in sys.argv

with Fleet(2, extra_arguments=["--retention=20s"] if HAS_RESTARTS else []) as fleet:
    server, peer = fleet.nodes
    server.commit_changes([make_upsert(f"old-{index}", "old") for index in range(200_000)])
    fleet.wait_for_equal_digests(60)
    server.simulate_reboot()
    wait_until(lambda: is_dead(peer, server), 30, "the server counts as dead")
    time.sleep(1)
    run_checked(peer, "member", "remove", server.name)
    delete_state(server)
    if IS_CONTROL and not HAS_RESTARTS:
        server.name = "n2"
    start_nodes(server)
    for _ in range(4 if HAS_RESTARTS else 0):
        time.sleep(10)
        if not IS_CONTROL:
            restart_node(server)
    assert not peer.get_rows() and not server.get_rows(), "the rows of the removed server are listed"
    status, body = send_changes(server, [make_upsert(f"new-{index}", "new") for index in range(60_000)], 60)
    assert status in (200, 507), f"unexpected response {status}: {body}"
    report_result(status != 200, f"the first write of the new server got {status}: {body}")
