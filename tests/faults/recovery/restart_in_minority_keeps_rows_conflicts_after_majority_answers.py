"""A second start in a minority makes the rows of an intact disk wait for every member, instead of over half.

Promise: docs/guarantees.md (Conflicts: on its own disk, a server that has lost its table lists its earlier rows as
conflicts until over half of the members have answered).
Trigger: one of three servers is dead. The owner is cut off, and starts twice without its table, as in a new container.
Then the cut heals, so two of three members answer.
Expected: its running row is routed again.
Got: the row stays a conflict, and its app gets fresh empty answers everywhere until the dead member returns or is removed.
--keep-table keeps the table at the second start. --control leaves out the second start.
"""

# case: open K1052

import signal
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, is_dead
from polling import is_true_within


def restart_without_quorum(node, keeps_table):
    """Restart the agent, and wait until it accepts writes."""
    node.kill(signal.SIGTERM)
    if not keeps_table:
        node.table_path.unlink()
    log_size = node.log_path.stat().st_size
    node.start()
    wait_until(lambda: b"accepting writes" in node.log_path.read_bytes()[log_size:], 30, f"{node.name} accepts writes")
    time.sleep(0.5)


with Fleet(3, ["nrt"]) as fleet:
    owner, peer, dead_member = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(10)
    dead_member.kill()
    wait_until(lambda: is_dead(owner, dead_member) and is_dead(peer, dead_member), 20, "the death")
    fleet.cut_network([owner])
    restart_without_quorum(owner, keeps_table=False)
    if not IS_CONTROL:
        restart_without_quorum(owner, keeps_table="--keep-table" in sys.argv)
    fleet.heal_network()
    fleet.wait_for_all(lambda node: node.is_ready() and not is_dead(peer, owner), 30, "the heal")
    is_routed = is_true_within(lambda: owner.get_route_ids("web") and peer.get_route_ids("web"), 25)
    verdicts = [row["verdict"] for row in peer.get_json("/v1/explain/web-1")["instances"]]
    report_result(not is_routed, f"the verdicts are {verdicts}, and the answers {get_answers([owner, peer], 'web')}")
