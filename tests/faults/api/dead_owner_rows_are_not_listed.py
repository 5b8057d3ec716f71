"""Connected nodes with equal digests list different rows of a dead owner, for as long as it is dead.

Promise: P8, "all connected nodes hold identical tables"; with --mute also docs/quarantine.md.
Trigger: a node reboots while the owner is dead. With --mute it does not even restart, but mutes and unmutes the dead
owner. With --clean its agent gets SIGTERM before the reboot, and otherwise SIGKILL.
Expected: both survivors list the same rows.
Got: one lists web-1, and the other nothing.
--control only restarts the node's agent.
"""

# case: open-strict K87
# case: fixed K87 -- --clean
# case: fixed K87 -- --mute

import signal
import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import restart_node
from polling import is_true_within

with Fleet(3) as fleet:
    owner, other, observer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    owner.kill()
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20)
    if IS_CONTROL:
        restart_node(observer)
    elif "--mute" in sys.argv:
        assert observer.run_cli("mute", owner.name).returncode == observer.run_cli("unmute", owner.name).returncode == 0
    else:
        observer.kill(signal.SIGTERM if "--clean" in sys.argv else signal.SIGKILL)
        observer.simulate_reboot()
        restart_node(observer)
    fleet.wait_for_equal_digests(20)
    are_equal = is_true_within(lambda: observer.get_rows() == other.get_rows(), 30)
    report_result(not are_equal, f"the survivors list {list(other.get_rows())} and {list(observer.get_rows())}")
