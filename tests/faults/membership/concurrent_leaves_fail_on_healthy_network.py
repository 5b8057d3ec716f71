"""When two of three servers leave at the same time, one or both leaves fail, and such a server joins again at its restart.

Promise: docs/runbook.md (Retiring a server, "for example in an autoscaler's termination hook").
Trigger: no fault. Two servers run `zroute leave` concurrently. --control runs the commands in turn.
Expected: both agents exit with 3, since the remaining server has stored both leaves.
Got: an agent waits 10 s for a second holder that no longer exists, and exits with 1. The packaged unit restarts it, which
revokes its removal. After its host's shutdown it is a dead member, and the remaining server has no quorum after a reboot.
--all lets all three servers leave, and --many eight of ten.
"""

# case: fixed K1074
# case: fixed K1074 -- --all
# case: fixed K1074 -- --many

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from polling import is_true_within

LEAVE_EXIT_CODE = 3
NODE_COUNT, REMAINING_COUNT, ATTEMPT_COUNT = (
    (3, 0, 2) if "--all" in sys.argv else (10, 2, 2) if "--many" in sys.argv else (3, 1, 5)
)


def count_members():
    return [len(node.get_json("/v1/members")["members"]) for node in fleet.nodes[:REMAINING_COUNT]]


for attempt_index in range(ATTEMPT_COUNT):
    with Fleet(NODE_COUNT) as fleet, ThreadPoolExecutor(1 if IS_CONTROL else NODE_COUNT) as executor:
        leaving_nodes = fleet.nodes[REMAINING_COUNT:]
        for node in fleet.nodes:
            node.commit_changes([make_upsert(f"web-{node.name}", "web")])
        time.sleep(3)
        results = list(executor.map(lambda node: node.run_cli("leave"), leaving_nodes))
        if errors := [result.stderr.strip() for result in results if result.returncode != 0]:
            report_result(True, f"attempt {attempt_index}: {len(errors)} leaves have failed: {set(errors)}")
        exit_codes = [node.process.wait(15) for node in leaving_nodes]
        if set(exit_codes) != {LEAVE_EXIT_CODE} or not is_true_within(
            lambda: set(count_members()) <= {REMAINING_COUNT}, 15
        ):
            report_result(True, f"attempt {attempt_index}: exit codes {exit_codes}, member counts {count_members()}")
report_result(False, f"all agents have exited with {LEAVE_EXIT_CODE} in {ATTEMPT_COUNT} attempts")
