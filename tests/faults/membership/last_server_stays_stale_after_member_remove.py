"""The last server of a fleet never becomes ready again after a restart, although its dead peer has been removed.

Promise: docs/runbook.md (removing a dead member purges it), docs/protocol.md (so does `retention`), docs/concepts.md
(staleness ends by itself), docs/guarantees.md, docs/runbook.md.
Trigger: one of two servers dies for good. The other agent restarts, and the operator follows the runbook's "Dead
server" with `zroute member remove`. With --retention, nobody removes it: the retention period ends, and then the agent
restarts.
Expected: the survivor, now the only member, is ready and gives fresh routes to its own instance.
Got: /v1/ready and every lookup return 503 without end, also after another restart with --bootstrap.
--control removes the member before the restart.
"""

# case: fixed K17

import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until
from inspection import get_member
from polling import measure_wait

TIMEOUT_S = 20
uses_retention, is_control = "--retention" in sys.argv, "--control" in sys.argv

with Fleet(2, extra_arguments=["--retention=10s"] if uses_retention else []) as fleet:
    survivor, peer = fleet.nodes
    survivor.commit_changes([make_upsert("web-1", "web")])
    time.sleep(3)
    peer.kill()
    wait_until(lambda: get_member(survivor, peer.name).get("status") == "dead", 20, "the peer is dead")
    if is_control:
        survivor.run_cli("member", "remove", peer.name, check=True)
    elif uses_retention:
        wait_until(lambda: not get_member(survivor, peer.name), 20, "the peer is purged")
    time.sleep(3)
    survivor.kill()
    survivor.start()
    wait_until(
        lambda: survivor.send_request("POST", "/v1/transactions", {"changes": [make_upsert("web-1", "web")]})[0] == 200,
        20,
    )
    if not is_control and not uses_retention:
        print(survivor.run_cli("member", "remove", peer.name, check=True).stdout)
    for attempt in ("after the restart", "after a restart with --bootstrap"):
        if (
            measure_wait(lambda: survivor.is_ready() and survivor.get_route_ids("web") == ["web-1"], TIMEOUT_S)
            is not None
        ):
            report_result(attempt != "after the restart", f"the survivor is ready {attempt}")
        print(attempt, survivor.run_cli("members").stdout, survivor.run_cli("status").stdout, sep="\n")
        survivor.kill()
        survivor.start(bootstrap=True)
    report_result(True, "the only member of the fleet stays unready and gives no fresh route to its own instance")
