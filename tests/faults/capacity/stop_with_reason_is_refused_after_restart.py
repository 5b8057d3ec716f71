"""After a restart of the agent, a transaction that renews one row and stops another with a reason gets 507 at the quota.

Promise (docs/quarantine.md): stops that make rows larger get 507 only once the table fills 72% of its file system.
Trigger: the table is at its quota of 60%, and the agent restarts. The client repeats an unchanged row beside the stop.
Expected: 200 and no route, as before the restart. Got: 507 at each retry, and the stopped instance stays routed.
--control leaves the restart out.
"""

# case: fixed K185

from disks import mount_table_file_system
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import try_restart_node
from workloads import send_changes

fleet = Fleet(2)
for node in fleet.nodes:
    mount_table_file_system(node, "16m")
with fleet:
    owner, peer = fleet.nodes
    renewal = make_upsert("api-1", "api", ttl_seconds=100)
    owner.commit_changes([make_upsert("web-1", "web"), renewal])
    for start in range(0, 249_000, 1000):
        if send_changes(owner, [make_upsert(f"i{index}", "jobs") for index in range(start, start + 1000)])[0] != 200:
            break
    for start in range(0, 6000, 500):
        peer.commit_changes([make_upsert(f"i{index}", "jobs") for index in range(start, start + 500)])
    fleet.wait_for_equal_digests(30)
    assert IS_CONTROL or try_restart_node(owner)
    changes = [renewal, make_upsert("web-1", "web", "stopped", metadata={"reason": "oom"})]
    statuses = [send_changes(owner, changes)[0] for _ in range(3)]
    report_result(200 not in statuses, f"the stop got {statuses}; routes: {owner.get_route_ids('web')}")
