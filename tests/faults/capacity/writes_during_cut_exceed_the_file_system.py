"""Writes on both sides of a cut together exceed what a receiver's file system holds, so the tables do not converge.

Promise: an acknowledged write reaches every connected server.
Trigger: both tables are on 64 MiB file systems, and each owner writes 30 MiB during a cut.
Expected: equal tables after the heal.
Got: each server masks the other until rows are deleted.
--control writes 10 MiB each.
"""

# case: open-strict K42

from disks import mount_table_file_system
from harness import IS_CONTROL, Fleet, make_upsert, report_result

row_count = 10_000 if IS_CONTROL else 30_000
rows = [make_upsert(f"vm-{index}", "web", metadata={"key": f"{index:01000}"}) for index in range(row_count)]
fleet = Fleet(2)
for node in fleet.nodes:
    mount_table_file_system(node, "64m")
with fleet:
    fleet.cut_network([fleet.nodes[1]])
    for node in fleet.nodes:
        node.commit_changes(rows)
    fleet.heal_network()
    try:
        fleet.wait_for_equal_digests(30)
    except TimeoutError:
        report_result(True, f"30 s after the heal: {fleet.nodes[0].get_json('/v1/status')['warnings']}")
    report_result(False, "the tables are equal")
