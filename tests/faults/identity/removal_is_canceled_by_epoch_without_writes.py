"""A successful `member remove` is canceled at once if the dead server had written nothing since its last restart.

Promise (docs/runbook.md, docs/api.md): removing a dead member purges it everywhere.
Trigger: a server's agent restarts and writes nothing. The server then dies with its disk, the other agents restart
together with their tables, and the operator removes it. A new server later joins under its name.
--control omits the first restart. --write writes a row after it instead.
Expected: no agent lists the removed server, and its instance is not routed again.
"""

# case: fixed K146

import signal
import sys
import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from lifecycle import restart_node
from polling import is_true_within

with Fleet(3) as fleet:
    *survivors, owner = fleet.nodes
    remover = survivors[0]
    owner.commit_changes([make_upsert("web-1", "web")])
    if not IS_CONTROL:
        restart_node(owner)
    if "--write" in sys.argv:
        owner.commit_changes([make_upsert("job-1", "job")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    replace_disk(owner, None)
    for node in survivors:
        node.kill(signal.SIGTERM)
    for node in survivors:
        node.start()
    wait_until(lambda: remover.run_cli("member", "remove", owner.name).returncode == 0, 40, "the removal")
    time.sleep(3)
    member_counts = [len(node.get_json("/v1/members")["members"]) for node in survivors]
    owner.start()
    fleet.wait_for_all(Node.is_ready, 40)
    is_routed = is_true_within(lambda: remover.get_route_ids("web"), 3)
report_result(
    is_routed or member_counts != [2, 2],
    f"member counts after the removal: {member_counts}; the removed instance is a fresh route: {is_routed}",
)
