"""After a power cut, one outdated members.json keeps every server unready, although all members run and are connected.

Promises: docs/guarantees.md; docs/runbook.md ("It is ready once it reaches over half of the fleet"; dead servers count
only "until they are removed or purged, or until all running agents have started without a table").
Trigger: half of a fleet is retired with `member remove` while one of the remaining servers is down. Then the others
lose power, and all remaining servers start. --backup keeps that server running, and restores its earlier backup at the
power cut.
--control lets it return before the power cut.
Expected: all three remaining servers become ready.
"""

# case: fixed K129
# case: fixed K129 -- --backup

import sys

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, report_result, wait_until
from inspection import get_stored_member_count
from polling import is_true_within

RESTORES_BACKUP = "--backup" in sys.argv


with Fleet(6) as fleet:
    remaining_nodes, retired_nodes = fleet.nodes[:3], fleet.nodes[3:]
    observer, _, outdated_node = remaining_nodes
    fleet.wait_for_all(lambda node: get_stored_member_count(node) == 6, 60, "members.json has 6 members")
    backup = create_backup(outdated_node)
    for node in retired_nodes if RESTORES_BACKUP else [outdated_node, *retired_nodes]:
        node.kill()
    for node in retired_nodes:
        wait_until(lambda: observer.run_cli("member", "remove", node.name).returncode == 0, 30, "the removal")
    if IS_CONTROL and not outdated_node.process:
        outdated_node.start()
    fleet.wait_for_all(lambda node: get_stored_member_count(node) == 3, 60, "members.json has 3 members")

    for node in remaining_nodes:
        node.simulate_reboot()
    if RESTORES_BACKUP:
        replace_disk(outdated_node, backup)
    for node in remaining_nodes:
        node.start()
    is_ready = is_true_within(lambda: all(node.is_ready() for node in remaining_nodes), 30)
    statuses = [node.get_json("/v1/status") for node in remaining_nodes]
report_result(
    not is_ready,
    f"(ready, alive, dead): {[(status['ready'], status['alive_count'], status['dead_count']) for status in statuses]}",
)
