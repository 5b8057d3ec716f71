"""An acknowledged write is lost, and a stopped instance is routed again, if the owner's disk and every table are lost.

Promise: P1, P2, P6, docs/guarantees.md (P1, P2, P6).
Trigger: the owner returns from a backup without its table, and its peers have rebooted meanwhile. With --remove they
keep running, and the operator has run zroute member remove instead.
Expected: web-1, which every node has shown as stopped, is never routed again, and web-2 is not lost.
Got: every node gives web-1 as a fresh route, and none has web-2.
--control only restarts the peers' agents.
"""

# case: fixed K27
# case: fixed K27 -- --remove

import sys

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import sample_values

with Fleet(3) as fleet:
    owner, *peers = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    back_up_disk(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-2"], 10)
    lose_disk_and_table(owner, restores_backup=True)
    if "--remove" in sys.argv and not IS_CONTROL:
        wait_until(lambda: peers[0].send_request("DELETE", f"/v1/members/{owner.name}")[0] == 204, 20, "the removal")
        fleet.wait_for_all(lambda node: node.get_rows() == {}, 10)
    else:
        for peer in peers:
            peer.kill() if IS_CONTROL else peer.simulate_reboot()
        for peer in peers:
            peer.start()
    owner.start()
    samples = sample_values(lambda: peers[0].get_route_ids("web"), 15)
    report_result(
        any(ids and "web-1" in ids for _, ids in samples),
        f"a peer's fresh routes by seconds since the start: {samples}",
    )
