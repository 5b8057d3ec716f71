"""After the runbook's "Most servers lost", the lost servers are members again, and the next reboot blocks the fleet.

Promise: docs/runbook.md (remove the dead servers until every survivor is ready and none is listed).
Trigger: 3 of 7 servers return after a power cut, and the procedure runs on one. It lists no dead server when
`zroute status --wait` returns; the other survivors add them later. --once removes only those of that first list.
Expected: the three survivors are ready after another power cut.
"""

# case: fixed K212

import json
import signal
import sys
import time

from harness import Fleet, Node, report_result, wait_until
from inspection import run_checked
from polling import is_true_within


def list_dead_names() -> list[str]:
    return [member["node"] for member in json.loads(run_checked(first, "members", "--dead", "--json"))["members"]]


def remove_dead_servers() -> bool:
    """Runs one round of the procedure, and returns whether it has ended."""
    are_survivors_ready = all(map(Node.is_ready, survivors))
    names = list_dead_names()
    for name in names:
        run_checked(first, "member", "remove", name)
    return "--once" in sys.argv or (are_survivors_ready and not names)


def restart_after_power_cut() -> None:
    for node in fleet.nodes:
        node.simulate_reboot()
    for node in survivors:
        node.start()


with Fleet(7) as fleet:
    survivors, first = fleet.nodes[:3], fleet.nodes[0]
    time.sleep(3)
    restart_after_power_cut()
    time.sleep(12)
    first.kill(signal.SIGTERM)
    (first.data_directory / "members.json").unlink()
    first.start(bootstrap=True)
    run_checked(first, "status", "--wait", "60")
    wait_until(remove_dead_servers, 30, "the end of the procedure")
    fleet.wait_for_all(Node.is_ready, 30)
    time.sleep(3)
    dead_names = list_dead_names()
    restart_after_power_cut()
    is_ready = is_true_within(lambda: all(node.is_ready() for node in survivors), 20)
report_result(not is_ready, f"dead members: {dead_names}; ready after a second power cut: {is_ready}")
