"""An owner within its fair share gets 507 because of the rows of another owner.

Promise (docs/quarantine.md): "An owner within its fair share is never refused because of what others hold."
Trigger: both tables are on 16 MiB file systems, so a share is 10% / 2 = 819 KiB. n0 writes small rows up to its quota
of 60%. n1, which has no rows, writes 9,000 rows that count as about 630 KiB.
Expected: 200.
Got: 507 "the route table cannot grow", although the rows fill only 60% of the file system.
--control leaves n0's rows out.
"""

# case: fixed K45

import sys

from disks import mount_table_file_system
from harness import Fleet, make_upsert, report_result
from workloads import send_changes

fleet = Fleet(2)
for node in fleet.nodes:
    mount_table_file_system(node, "16m")
with fleet:
    large_owner, small_owner = fleet.nodes
    for start in range(0, 0 if "--control" in sys.argv else 250_000, 1000):
        if (
            send_changes(large_owner, [make_upsert(f"i{index}", "jobs") for index in range(start, start + 1000)])[0]
            != 200
        ):
            break
    fleet.wait_for_equal_digests(30)
    status, body = send_changes(small_owner, [make_upsert(f"i{index}", "web") for index in range(9000)])
    report_result(
        status != 200,
        f"with a table file of {small_owner.table_path.stat().st_size >> 20} MiB, n1's write got {status} {body}",
    )
