"""A new host under a removed name takes the old server's drain and mutes from peers that have missed the removal.

Promises: M12, A9; docs/runbook.md (a removed server returns with the rows and the drain state of its own disk); as K9.
Trigger: a server is drained and mutes an owner. Two servers of its region are cut off. It is shut down, and removed on the
larger side. The cut ends, and at that moment a new host starts under its name. Regions are 200 ms apart.
--control ends the cut 8 s before the new host starts.
--no-mute omits the mute.
Expected: the new host's instance is routed, and it routes to the instance of the owner that the old server had muted.
"""

# case: fixed K361 -- --no-mute
# case: fixed K361

import sys
import time

from delayed_network import DelayedNetwork
from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import is_true_within

network, fleet = DelayedNetwork(), Fleet(7, ["nrt", "nrt", "syd", "syd", "fra", "fra", "fra"])
peers, lagging, owner = fleet.nodes[:4], fleet.nodes[4:6], fleet.nodes[6]
network.set_region_rtts(fleet.nodes, {("fra", peer.region): 200 for peer in peers})
with fleet:
    peers[0].commit_changes([make_upsert("api-1", "api")])
    assert owner.send_request("PUT", "/v1/drain")[0] == 200
    if "--no-mute" not in sys.argv:
        assert owner.send_request("PUT", f"/v1/members/{peers[0].name}/mute")[0] == 204
    time.sleep(4)
    fleet.cut_network(lagging)
    lose_disk_and_table(owner)
    owner.simulate_reboot()
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(7)
    fleet.heal_network()
    if IS_CONTROL:
        time.sleep(8)
    owner.start([*lagging, *peers[:1]])
    wait_until(owner.is_ready, 30, "the new host is ready")
    owner.commit_changes([make_upsert("web-1", "web")])
    is_true_within(lambda: peers[1].get_route_ids("web") and owner.get_route_ids("api"), 12)
    web_routes, api_routes = peers[1].get_route_ids("web"), owner.get_route_ids("api")
    warnings = owner.get_json("/v1/status")["warnings"]
report_result(
    [] in (web_routes, api_routes),
    f"fresh routes to the new host: {web_routes}; on it: {api_routes}; its warnings: {warnings}",
)
