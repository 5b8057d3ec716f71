"""When a cut heals, the drain of a removed server passes to the running host that has replaced it.

Promises: M12, A9, G1; docs/runbook.md (a removed server returns with the drain state of its own disk).
Trigger: a server and one peer are cut off. The server is drained there and shut down. The larger side removes it, and a new
host starts under its name and writes an instance, which is routed. Then the cut ends.
--control drains the server before the cut.
Expected: the new host's instance stays routed.
"""

# case: fixed K362

import time

from disks import lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from polling import sample_values

with Fleet(5) as fleet:
    *peers, lagging, owner = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    time.sleep(2)
    if not IS_CONTROL:
        fleet.cut_network([lagging, owner])
    assert owner.send_request("PUT", "/v1/drain")[0] == 200
    wait_until(lambda: not lagging.get_route_ids("web"), 20, "the peer has the drain")
    time.sleep(3)
    lose_disk_and_table(owner)
    owner.simulate_reboot()
    fleet.cut_network([lagging])
    wait_until(lambda: peers[0].run_cli("member", "remove", owner.name).returncode == 0, 30, "the removal")
    time.sleep(2)
    # The new host has an address on the larger side.
    owner.ip = "127.1.0.100"
    fleet.cut_network([lagging], [owner])
    owner.start(peers)
    wait_until(owner.is_ready, 30, "the new host is ready")
    owner.commit_changes([make_upsert("web-2", "web")])
    wait_until(lambda: peers[0].get_route_ids("web") == ["web-2"], 20, "the new instance is routed")
    fleet.heal_network()
    samples = sample_values(lambda: peers[0].get_route_ids("web"), 20)
    verdicts = [instance["verdict"] for instance in owner.get_json("/v1/explain/web-2")["instances"]]
report_result(
    samples[-1][1] == [], f"(seconds since the heal, fresh routes): {samples}; verdict on the new host: {verdicts}"
)
