"""A backup that starts over 5 s before a heal gives dead holders no time, and is fresh with a stopped instance.

Promises: R2, P6; CHANGELOG.md ("A start from a backup at the end of a cut gives dead members 5 s to return").
Trigger: the owner's region is cut off from the owner and the other regions, which get its stop. The owner is restored
from a copied backup and starts while it reaches nobody. 8 s later its region returns, and 1 s after that the others.
Expected: the owner gives no fresh route to the stopped instance.
--control starts the owner when its region returns.
"""

# case: fixed K13

import threading
import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, run_nft, wait_until
from inspection import is_dead, run_checked
from polling import sample_values

with Fleet(11, ["akl"] * 6 + ["iad"] * 3 + ["ewr"] * 2) as fleet:
    owner, lagging_peers, holders = fleet.nodes[1], [fleet.nodes[0], *fleet.nodes[2:6]], fleet.nodes[6:]
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(6)
    backup = create_backup(owner)
    fleet.cut_network(lagging_peers)
    wait_until(lambda: all(is_dead(lagging_peers[0], holder) for holder in holders), 30, "the holders' deaths")
    run_checked(owner, "stop", "web-1")
    wait_until(lambda: all(holder.get_route_ids("web") == [] for holder in holders), 20, "the stop")
    replace_disk(owner, backup)
    fleet.cut_network([owner])
    time.sleep(4)
    if not IS_CONTROL:
        owner.start()
    time.sleep(8)
    assert IS_CONTROL or not owner.is_ready(), "the owner is ready before the heal"
    addresses = ", ".join(node.ip for node in [owner, *lagging_peers])
    run_nft(f"insert rule ip faults input ip saddr {{ {addresses} }} ip daddr {{ {addresses} }} accept")
    threading.Timer(1, fleet.heal_network).start()
    if IS_CONTROL:
        owner.start()
    answers = sample_values(lambda: owner.get_route_ids("web"), 10, 0.005)
    assert answers[-1][1] is not None, f"the owner is still stale: {answers}"
report_result(
    any(routes for _, routes in answers), f"the owner's answers by second of the heal (None is stale): {answers}"
)
