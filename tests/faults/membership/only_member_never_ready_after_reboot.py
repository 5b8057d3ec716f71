"""The only member of a fleet never becomes ready after a reboot.

Promises: P1, docs/guarantees.md, and the runbook: an agent without a table "is ready once it reaches over half of the
fleet".
Trigger: the other servers die and are removed with `member remove`, and the last one reboots with its usual `join`
list.
--first-server instead reboots a first server before any other is installed, so with `bootstrap`.
Expected: the agent is ready within 20 s, since it is the whole fleet.
--control restarts the agent without a reboot.
"""

# case: fixed K14
# case: fixed K14 -- --first-server

import json
import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import is_dead
from polling import is_true_within

with Fleet(1 if "--first-server" in sys.argv else 3) as fleet:
    survivor, *peers = fleet.nodes
    if "--first-server" in sys.argv:
        fleet.add_node("uninstalled", "syd")
    survivor.commit_changes([make_upsert("web-1", "web")])
    for peer in peers:
        peer.kill()
    for peer in peers:
        wait_until(lambda peer=peer: is_dead(survivor, peer), 30, f"{peer.name} counts as dead")
        survivor.run_cli("member", "remove", peer.name, check=True)
    members_path = survivor.data_directory / "members.json"
    wait_until(lambda: json.loads(members_path.read_text())["content"]["alive_count"] == 1, 30, "members.json is saved")
    if IS_CONTROL:
        survivor.kill()
    else:
        survivor.simulate_reboot()
    survivor.start(bootstrap="--first-server" in sys.argv)
    is_ready = is_true_within(survivor.is_ready, 20)
    warnings = survivor.get_json("/v1/status")["warnings"]
report_result(not is_ready, f"ready within 20 s: {is_ready}; warnings: {warnings}")
