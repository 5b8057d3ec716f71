"""An agent that missed `member remove` restores the purged rows once the removal marker is lost.

Promise: removal purges a dead server everywhere, and a server that has shown a stop never routes to that instance, also
across its own restart (P6, docs/guarantees.md, docs/runbook.md).
Trigger: one agent is down. The owner stops an instance, is wiped and removed. The other agents restart together with
their disks and tables. The name joins again with an empty disk, and then the absent agent starts.
--wipe-again restarts no peer. The new server loses its disk and table instead, before the absent agent starts.
--control leaves out both.
Expected: no server routes to the stopped instance.
"""

# case: fixed K6
# case: fixed K6 -- --wipe-again

import signal
import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, run_checked
from lifecycle import start_nodes
from polling import is_true_within

WIPES_AGAIN = "--wipe-again" in sys.argv


with Fleet(5) as fleet:
    owner, *peers, absent = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    absent.kill()
    run_checked(owner, "stop", "web-1")
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == [], 20)
    replace_disk(owner, None)
    time.sleep(10)
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 20)
    time.sleep(2)
    if not IS_CONTROL and not WIPES_AGAIN:
        for peer in peers:
            peer.kill(signal.SIGTERM)
        start_nodes(*peers)
    start_nodes(owner)
    if WIPES_AGAIN:
        replace_disk(owner, None)
        start_nodes(owner)
    start_nodes(absent)
    is_true_within(lambda: peers[0].get_route_ids("web"), 8)
    answers = get_answers(peers, "web")
report_result(any(answers.values()), f"fresh routes on the servers that saw the stop and the removal: {answers}")
