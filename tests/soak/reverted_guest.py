"""After a revert to a snapshot with memory, a guest never catches up with some live peers.

Promise: P8, and docs/concepts.md: an incomplete table ends by itself once the agent runs and reaches its peers.
Trigger: the hypervisor reverts a guest to a snapshot from 9 s before. It has written one row since then, and none
afterwards. This is repeated up to 4 times, since not every revert shows the bug.
Expected: within 125 s no agent has a warning.
Got: the guest keeps a live peer masked. That peer's instances are not routed there, and apps without a route get 503.
--control takes the snapshot and does not revert. `guest.py` names the packages that it needs.
"""

import time
from typing import Any

from bridged_network import BridgedFleet
from guest import Guest
from harness import IS_CONTROL, Node, make_upsert, report_result, wait_until


def list_unrouted_members(node: Node) -> dict[str, Any]:
    members = node.get_json("/v1/members")["members"]
    return {member["node"]: member["verdict"] for member in members if member["verdict"] != "routable"}


with BridgedFleet(3) as fleet:
    peers = list(fleet.nodes)
    guest = Guest(fleet, "vm", "nrt")
    fleet.nodes.append(guest)
    guest.start(peers[:3])
    wait_until(guest.is_ready, 90, "the guest's agent is ready")
    for node in peers:
        node.commit_changes([make_upsert(f"web-{node.name}", "web")])
    for revert_count in range(1, 5):
        time.sleep(4)
        guest.save_snapshot()
        time.sleep(6)
        guest.commit_changes([make_upsert(f"job-{revert_count}", "job")])
        time.sleep(3)
        if not IS_CONTROL:
            guest.load_snapshot()
        time.sleep(15)
        try:
            fleet.wait_for_all(lambda node: not node.get_json("/v1/status")["warnings"], 110)
        except TimeoutError:
            report_result(
                True,
                f"125 s after revert {revert_count}, members that are not routable: "
                f"{ {node.name: list_unrouted_members(node) for node in fleet.nodes} }; "
                f"the guest's routes: {guest.get_route_ids('web')}; of an absent app: {guest.get_route_ids('absent')}",
            )
    report_result(False, "no warning lasted")
