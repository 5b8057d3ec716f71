"""A peer that was suspended during a removal after a reboot restores the removed rows, with a stopped instance.

Promises: P6; docs/runbook.md (a removal purges everywhere, and a server returns with the rows of its own disk).
It is K147 with a suspended peer.
Trigger: one agent is paused and gets no packets. The owner stops an instance and loses its disk, and the other servers
reboot. The owner is removed and starts with an empty disk. Then the paused agent resumes.
--control removes the owner before the reboot.
Expected: no server routes to the removed server's instance, and its owner lists it at most as a conflict.
"""

# case: fixed K342

import time

from api_helpers import get_verdict
from disks import replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from lifecycle import restart_node
from polling import is_true_within

with Fleet(6) as fleet:
    *peers, absent, owner = fleet.nodes

    def remove_owner():
        wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
        time.sleep(2)

    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    absent.pause()
    fleet.cut_network([absent])
    run_checked(owner, "stop", "web-1")
    wait_until(lambda: all(peer.get_route_ids("web") == [] for peer in peers), 20, "the peers show the stop")
    replace_disk(owner, None)
    if IS_CONTROL:
        remove_owner()
    for peer in peers:
        peer.simulate_reboot()
    for peer in peers:
        peer.start()
    wait_until(lambda: all(peer.is_ready() for peer in peers), 40, "the peers are ready")
    if not IS_CONTROL:
        remove_owner()
    restart_node(owner)
    time.sleep(2)
    fleet.heal_network()
    absent.resume()
    is_true_within(lambda: all(peer.get_route_ids("web") for peer in peers), 12)
    routes = {peer.name: peer.get_route_ids("web") for peer in peers}
    verdicts = {key[1]: get_verdict(owner, key[1]) for key in owner.get_rows() or {}}
is_any_valid = any(verdict != "conflict" for verdict in verdicts.values())
report_result(any(routes.values()) or is_any_valid, f"fresh routes: {routes}; the owner's rows: {verdicts}")
