"""A dead server that is removed after a power cut gets an empty marker, so its rows return as fresh routes.

Promises: docs/runbook.md (a removal purges everywhere), docs/runbook.md (a removed server returns "with the rows of its
own disk"), docs/concepts.md. It is K6 within `retention` and with one disk loss.
Trigger: one agent is down. A server dies, the running servers reboot, and it is then removed. It returns with an empty
disk in the same boot, and the absent agent starts with its table.
--control removes it before the reboot.
Expected: no server routes to the dead server's instance.
"""

# case: fixed K147

import time

from disks import replace_disk
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from inspection import get_answers
from polling import is_true_within

with Fleet(5) as fleet:
    owner, *peers, absent = fleet.nodes

    def start_nodes(*nodes):
        for node in nodes:
            node.start()
        fleet.wait_for_all(Node.is_ready, 40)
        time.sleep(2)

    def remove_owner():
        wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
        time.sleep(3)

    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(3)
    absent.kill()
    replace_disk(owner, None)
    if IS_CONTROL:
        remove_owner()
    for peer in peers:
        peer.simulate_reboot()
    start_nodes(*peers)
    if not IS_CONTROL:
        remove_owner()
    start_nodes(owner)
    start_nodes(absent)
    is_true_within(lambda: peers[0].get_route_ids("web"), 8)
    answers = get_answers(fleet.nodes, "web")
report_result(any(answers.values()), f"fresh routes: {answers}")
