"""A replacement that deletes the row `unlisted-0` corrupts the owner's log, and later acknowledged writes are lost.

Promises: docs/guarantees.md (P1: an acknowledged write survives its owner's restart; P6), docs/api.md (any id of 1 to 63
letters, digits and hyphens is valid).
Trigger: a server has a row with the id `unlisted-0`. The first `PUT /v1/instances` of a process omits it. A client then
starts web-2 and stops web-1, and the server reboots. No disk is damaged.
Expected: after the reboot web-1 is stopped and web-2 exists.
--fleet uses three servers that all reboot. --control names the row `listed-0`.
"""

# case: fixed K138

import sys

from harness import IS_CONTROL, Fleet, make_upsert, report_result

with Fleet(3 if "--fleet" in sys.argv else 1) as fleet:
    owner = fleet.nodes[0]
    owner.commit_changes(
        [make_upsert("listed-0" if IS_CONTROL else "unlisted-0", "video"), make_upsert("web-1", "web")]
    )
    row = {"id": "web-1", "app": "web", "address": "127.0.0.2:8080", "state": "running"}
    assert owner.send_request("PUT", "/v1/instances", {"instances": [row]})[0] == 200
    owner.commit_changes([make_upsert("web-2", "web"), make_upsert("web-1", "web", "stopped")])
    fleet.wait_for_equal_digests(20)
    print("quarantine:", [entry["detail"] for entry in fleet.nodes[-1].get_json("/v1/quarantine")["entries"]])
    for node in fleet.nodes:
        node.simulate_reboot()
    for node in fleet.nodes:
        node.start(bootstrap=len(fleet.nodes) == 1)
    fleet.wait_for_all(lambda node: node.is_ready(), 40, "the fleet is ready")
    states = {instance_id: row["state"] for (_, instance_id), row in fleet.nodes[-1].get_rows().items()}
    warnings = owner.get_json("/v1/status")["warnings"]
report_result(states != {"web-1": "stopped", "web-2": "running"}, f"rows: {states}; the owner's warnings: {warnings}")
