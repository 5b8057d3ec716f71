"""A negative answer exits with 0 if the reader of standard output has closed it, as `head` and `grep -q` do.

Promise: docs/cli.md (1 for not ready, not routed or not consistent; 5 if the output could not be written).
Trigger: `verify` with a paused server, `explain` of a stopped instance and `status` of an agent that is not ready, each
into a closed pipe, and `explain --limit 2000 | head -1` under pipefail. --control reads all output.
Expected: a nonzero exit status. Got: 0, so a deploy script that waits for `verify` or `explain` continues.
"""

# case: fixed K80

import os
import subprocess

from harness import API_PORT, IS_CONTROL, ZROUTE, Fleet, make_upsert, report_result, wait_until


def get_exit_status(node, *arguments):
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    output = subprocess.DEVNULL if IS_CONTROL else write_descriptor
    return subprocess.run([ZROUTE, *arguments, "--api-addr", f"{node.ip}:{API_PORT}"], stdout=output).returncode


with Fleet(3) as fleet:
    node, _, paused = fleet.nodes
    node.commit_changes([make_upsert(f"web-{index}", "web", "stopped") for index in range(2000)])
    unready = fleet.add_node("unready", "nrt")
    unready.start(seeds=[])
    wait_until(lambda: unready.get_json("/v1/status"), 20)
    pipeline = (
        f'"$0" explain web --limit 2000 --api-addr {node.ip}:{API_PORT} | '
        f"{'cat' if IS_CONTROL else 'head -1'} > /dev/null"
    )
    statuses = {
        "status": get_exit_status(unready, "status"),
        "explain": get_exit_status(node, "explain", "web-1"),
        "explain | head": subprocess.run(["bash", "-o", "pipefail", "-c", pipeline, ZROUTE]).returncode,
    }
    paused.pause()
    statuses["verify"] = get_exit_status(node, "verify", "--wait", "3")
    paused.resume()
report_result(0 in statuses.values(), f"exit statuses of negative answers: {statuses}")
