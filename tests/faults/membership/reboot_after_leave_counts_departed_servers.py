"""Servers that reboot within 7 s of their peers' leaves count those in the quorum, and never become ready.

Promise: docs/runbook.md (Retiring a server, Most servers lost): a server that has left counts in no quorum once its
peers have stored that.
Trigger: three of five servers leave. 3 s later the other two shut down cleanly and reboot.
Expected: both become ready, since they are the whole fleet.
Got: both stay stale and report "2 of 5 servers", although they list two members. Another reboot changes nothing.
--pair uses a fleet of two, of which one leaves.
--peer-down kills the second survivor right after the leaves, and reboots 12 s later. The first then has no neighbor,
and keeps the old count on its disk however late it reboots.
--control reboots 12 s after the leaves, with all survivors running.
"""

# case: fixed K1014
# case: fixed K1014 -- --pair
# case: fixed K1014 -- --peer-down

import signal
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_stored_member_count, run_checked
from polling import is_true_within

LEAVE_EXIT_CODE, READY_TIMEOUT_S = 3, 25
IS_PEER_DOWN = "--peer-down" in sys.argv and not IS_CONTROL
NODE_COUNT, SURVIVOR_COUNT = (2, 1) if "--pair" in sys.argv else (5, 2)


def reboot_survivors() -> bool:
    """Return whether all survivors are ready within READY_TIMEOUT_S."""
    for node in survivors:
        node.kill(signal.SIGTERM)
        node.simulate_reboot()
    for node in survivors:
        node.start()
    return is_true_within(lambda: all(node.is_ready() for node in survivors), READY_TIMEOUT_S)


with Fleet(NODE_COUNT) as fleet:
    survivors, leavers = fleet.nodes[:SURVIVOR_COUNT], fleet.nodes[SURVIVOR_COUNT:]
    for node in fleet.nodes:
        node.commit_changes([make_upsert(f"web-{node.name}", "web")])
    time.sleep(3)
    for node in leavers:
        run_checked(node, "leave")
        assert node.process.wait(10) == LEAVE_EXIT_CODE, f"{node.name} has exited with {node.process.returncode}"
    if IS_PEER_DOWN:
        survivors[1].kill()
    time.sleep(12 if IS_CONTROL or IS_PEER_DOWN else 3)
    stored_counts = [get_stored_member_count(node) for node in survivors]

    if reboot_survivors():
        report_result(False, "all remaining servers are ready")
    first = survivors[0]
    member_names = [member["node"] for member in first.get_json("/v1/members")["members"]]
    warnings, removal = first.get_json("/v1/status")["warnings"], first.run_cli("member", "remove", leavers[0].name)
    report_result(
        True,
        f"not ready after {READY_TIMEOUT_S} s with members {member_names}; stored counts {stored_counts}; "
        f"member remove: {(removal.stdout + removal.stderr).strip()!r}; warnings {warnings}; "
        f"ready after another reboot: {reboot_survivors()}",
    )
