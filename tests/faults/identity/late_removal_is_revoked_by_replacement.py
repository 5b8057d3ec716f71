"""A new server under a removed name revokes the removal if it is ready before that arrives, and keeps the removed rows.

Promise: docs/runbook.md (a new server with that name starts without the rows, the drain and the mutes).
Trigger: three peers are cut off. A server that is drained and has a row loses its disk, and is removed on the other side. Its
name becomes ready among the three with an empty disk, and writes `web-2`. Then the cut ends.
--reboot reboots the new server before the cut ends.
--own-removal removes the new server instead, before its first write. It must return with all that it had recovered.
Expected: every server lists and routes only `web-2`.
"""

# case: fixed K360
# case: fixed K360 -- --reboot
# case: fixed K360 -- --own-removal

import sys
import time

from disks import lose_disk_and_table
from harness import Fleet, Node, make_upsert, report_result, wait_until
from inspection import get_states, run_checked
from lifecycle import restart_node
from polling import is_true_within

IS_OWN_REMOVAL = "--own-removal" in sys.argv
EXPECTED_ANSWER = (["web-1", "web-2"], []) if IS_OWN_REMOVAL else (["web-2"], ["web-2"])


def get_answer(node: Node) -> tuple[list[str], list[str] | None]:
    return sorted(get_states(node, "web")), node.get_route_ids("web")


def remove_owner() -> None:
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")


with Fleet(7) as fleet:
    peers, lagging, owner = fleet.nodes[:3], fleet.nodes[3:6], fleet.nodes[6]
    owner.commit_changes([make_upsert("web-1", "web")])
    run_checked(owner, "drain")
    time.sleep(3)
    lose_disk_and_table(owner)
    if not IS_OWN_REMOVAL:
        fleet.cut_network([*lagging, owner])
        remove_owner()
    owner.start(lagging)
    wait_until(owner.is_ready, 40, "the new server is ready")
    assert get_answer(owner) == (["web-1"], []), "the new server has not recovered the row and the drain"
    if IS_OWN_REMOVAL:
        time.sleep(1)
        owner.kill()
        remove_owner()
        restart_node(owner)
    if "--reboot" in sys.argv:
        time.sleep(1)
        owner.simulate_reboot()
        restart_node(owner)
    owner.commit_changes([make_upsert("web-2", "web")])
    fleet.heal_network()
    is_true_within(lambda: all(get_answer(node) == EXPECTED_ANSWER for node in fleet.nodes), 20)
    time.sleep(3)
    answers = [get_answer(node) for node in fleet.nodes]
report_result(any(answer != EXPECTED_ANSWER for answer in answers), f"listed and routed ids: {answers}")
