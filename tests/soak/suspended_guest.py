"""A virtual machine that resumes passes on its old heartbeats as new, so a dead server returns on every agent.

Promise: P7.
Trigger: the hypervisor suspends a guest, with its clocks, for 20 s. Another server dies at the start of that time.
Expected: the other agents keep the server dead, and the guest unroutes it within 2 s of reaching them.
--control cuts the guest's network for those 20 s instead. `guest.py` names the packages that it needs.
"""

import time

from bridged_network import BridgedFleet, run_shell
from guest import Guest
from harness import IS_CONTROL, Node, make_upsert, report_result, wait_until
from inspection import get_member

OUTAGE_S, TOLERANCE_S = 20, 2


def get_member_status(node: Node, name: str) -> str:
    return get_member(node, name)["status"]


with BridgedFleet(5) as fleet:
    *observers, victim = fleet.nodes
    guest = Guest(fleet, "vm", "fra")
    fleet.nodes.append(guest)
    guest.start(observers[:3])
    wait_until(guest.is_ready, 90, "the guest's agent is ready")
    victim.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10)
    time.sleep(6)
    run_shell("ip link set tap0 nomaster") if IS_CONTROL else guest.pause()
    time.sleep(0.3)
    victim.kill()
    time.sleep(OUTAGE_S)
    assert all(get_member_status(node, victim.name) == "dead" for node in observers), "the victim is not dead"
    run_shell("ip link set tap0 master br0") if IS_CONTROL else guest.resume()
    wait_until(lambda: get_member_status(observers[0], guest.name) == "alive", 30, "the guest returns")
    return_time, revived_names, stale_s, routed_s = time.monotonic(), set(), 0.0, 0.0
    while (elapsed_s := time.monotonic() - return_time) < 12:
        revived_names |= {node.name for node in observers if get_member_status(node, victim.name) == "alive"}
        if any(node.get_route_ids("absent") is None for node in observers):
            stale_s = elapsed_s
        if guest.get_route_ids("web"):
            routed_s = elapsed_s
        time.sleep(0.05)
    report_result(
        bool(revived_names) or max(stale_s, routed_s) > TOLERANCE_S,
        f"{len(revived_names)} of {len(observers)} observers listed the dead server as alive; after the guest's return "
        f"they gave 503 until {stale_s:.1f} s, and the guest gave web-1 as a fresh route until {routed_s:.1f} s",
    )
