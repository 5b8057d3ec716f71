"""When two of three servers leave at the same time, one or both leaves fail, and such a server joins again at its restart.

Promise: docs/runbook.md (Retiring a server, "for example in an autoscaler's termination hook").
Trigger: no fault. Two servers run `zroute leave` concurrently. --control runs the commands in turn.
Expected: both agents exit with 3, since the remaining server has stored both leaves.
Got: an agent waits 10 s for a second holder that no longer exists, and exits with 1. The packaged unit restarts it, which
revokes its removal. After its host's shutdown it is a dead member, and the remaining server has no quorum after a reboot.
"""

# case: open K1074

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

LEAVE_EXIT_CODE = 3
ATTEMPT_COUNT = 5

for attempt_index in range(ATTEMPT_COUNT):
    with Fleet(3) as fleet, ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
        remaining_node, *leaving_nodes = fleet.nodes
        for node in fleet.nodes:
            node.commit_changes([make_upsert(f"web-{node.name}", "web")])
        time.sleep(3)
        results = list(executor.map(lambda node: node.run_cli("leave"), leaving_nodes))
        exit_codes = [node.process.wait(15) for node in leaving_nodes]
        for node, exit_code, result in zip(leaving_nodes, exit_codes, results):
            if exit_code != LEAVE_EXIT_CODE:
                node.start()
                wait_until(node.is_ready, 30, f"{node.name} is ready")
                names = [member["node"] for member in remaining_node.get_json("/v1/members")["members"]]
                report_result(
                    True,
                    f"attempt {attempt_index}: the agents exited with {exit_codes}: {result.stderr.strip()!r}; "
                    f"after the restart of {node.name}, the members are {names}",
                )
report_result(False, f"both agents have exited with {LEAVE_EXIT_CODE} in {ATTEMPT_COUNT} attempts")
