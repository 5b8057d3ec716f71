"""A snapshot of a whole disk, from when its server was the only member, gives fresh answers without the fleet's routes.

Promise: docs/guarantees.md (an empty answer is fresh only if no instance runs).
Trigger: the snapshot is restored while no `join` address is in reach. A hard link keeps the birth time of members.json, as
a snapshot does.
Expected: stale answers and a warning until the heal, and then the fleet's route.
--restart restarts the agent once more during the cut.
"""

# case: fixed K14
# case: fixed K14 -- --restart

import sys
import time

from harness import Fleet, make_upsert, report_result, wait_until

with Fleet(1) as fleet:
    first = fleet.nodes[0]
    members_path, snapshot_path = first.data_directory / "members.json", fleet.directory / "members.json"
    wait_until(members_path.exists, 20, "members.json is saved")
    snapshot_path.hardlink_to(members_path)
    others = [fleet.add_node("n1", "syd"), fleet.add_node("n2", "iad")]
    for node in others:
        node.start([first])
    fleet.wait_for_all(lambda node: node.is_ready(), 30)
    others[0].commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)

    first.simulate_reboot()
    snapshot_path.replace(members_path)
    fleet.cut_network([first])
    first.start(fleet.nodes)
    wait_until(lambda: first.get_json("/v1/status")["ready"], 20, "the agent accepts writes")
    if "--restart" in sys.argv:
        first.kill()
        first.start(fleet.nodes)
        wait_until(lambda: first.get_json("/v1/status")["ready"], 20, "the agent accepts writes again")
    empty_count, deadline = 0, time.monotonic() + 12
    while time.monotonic() < deadline:
        empty_count += first.get_route_ids("web") == []
        time.sleep(0.1)
    warnings = first.get_json("/v1/status")["warnings"]
    fleet.heal_network()
    wait_until(lambda: first.get_route_ids("web") == ["web-1"], 30, "the route returns")
has_warning = any(others[0].ip in warning for warning in warnings)
report_result(empty_count > 0 or not has_warning, f"{empty_count} fresh empty answers in 12 s; warnings: {warnings}")
