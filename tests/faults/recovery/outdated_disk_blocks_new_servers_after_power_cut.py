"""After a power cut, an outdated members.json keeps the whole fleet unready if the other members joined after it was
saved.

Promises: docs/guarantees.md; docs/runbook.md ("It is ready once it reaches over half of the fleet"; removed servers do
not count). It is K129.
Trigger: while one of six servers is down, two new servers replace the other five, which are removed. All three reboot,
and start 2 s apart. It holds if the last one passes its quorum before the outdated one has answered it.
--control lets the absent server return before the reboot.
Expected: all become ready.
"""

# case: fixed K148

import time

from harness import IS_CONTROL, Fleet, Node, report_result, wait_until
from inspection import get_stored_member_count
from polling import is_true_within

with Fleet(6) as fleet:
    absent, *retired_nodes = fleet.nodes
    fleet.wait_for_all(lambda node: get_stored_member_count(node) == 6, 60)
    absent.kill()
    new_nodes = [fleet.add_node("new0", "nrt"), fleet.add_node("new1", "syd")]
    for node in new_nodes:
        node.start()
    fleet.wait_for_all(Node.is_ready, 40)
    for node in retired_nodes:
        node.kill()
    for node in retired_nodes:
        wait_until(lambda: new_nodes[0].run_cli("member", "remove", node.name).returncode == 0, 30, "the removal")
    remaining_nodes = [absent, *new_nodes]
    if IS_CONTROL:
        absent.start(remaining_nodes)
    fleet.wait_for_all(lambda node: get_stored_member_count(node) == len(remaining_nodes), 60, "members.json is saved")
    for node in remaining_nodes:
        node.simulate_reboot()
    for node in remaining_nodes:
        node.start(remaining_nodes)
        time.sleep(2)
    is_ready = is_true_within(lambda: all(node.is_ready() for node in remaining_nodes), 40)
    statuses = [node.get_json("/v1/status") for node in remaining_nodes]
report_result(
    not is_ready, str([(status["ready"], status["alive_count"], status["warnings"][:1]) for status in statuses])
)
