"""A new host under a removed name keeps the old server's mutes if it starts through peers that all missed the removal.

Promises: M12, A9; the remainder of K361.
Trigger: a server mutes an owner. Three servers are cut off. It is shut down, and removed on the other side. A new host
starts under its name among the three and becomes ready. Then the cut ends.
--control ends the cut 6 s before the new host starts.
Expected: after the heal, the new host routes to the instance of the owner that the old server had muted.
"""

# case: fixed K361

import time

from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

with Fleet(7) as fleet:
    peers, lagging, owner = fleet.nodes[:3], fleet.nodes[3:6], fleet.nodes[6]
    lagging[0].commit_changes([make_upsert("api-1", "api")])
    assert owner.send_request("PUT", f"/v1/members/{lagging[0].name}/mute")[0] == 204
    time.sleep(3)
    lose_disk_and_table(owner)
    owner.simulate_reboot()
    fleet.cut_network([*lagging, owner])
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    if IS_CONTROL:
        fleet.heal_network()
        time.sleep(6)
    owner.start(lagging)
    wait_until(owner.is_ready, 40, "the new host is ready")
    fleet.heal_network()
    peers[0].commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: owner.get_route_ids("web"), 20, "the new host routes across the healed cut")
    is_true_within(lambda: owner.get_route_ids("api"), 10)
    routes, warnings = owner.get_route_ids("api"), owner.get_json("/v1/status")["warnings"]
report_result(routes == [], f"fresh routes on the new host: {routes}; its warnings: {warnings}")
