"""A stop that adds a few bytes of metadata gets 507 at the table's quota, so the stopped instance stays routed.

Promise: docs/quarantine.md, stops, drains and deletes of existing rows pass every limit but that of writes waiting for
the disk.
Trigger: an owner fills its table's 16 MiB file system up to the quota. It then stops a row with the metadata {"reason":
"oom"}.
Expected: 200 and no route. --control stops it without the metadata. --large also stops 5,000 rows with reasons of 1,000 bytes.
"""

# case: fixed K43
# case: fixed K43 -- --large

import sys

from disks import mount_table_file_system
from harness import Fleet, make_upsert, report_result
from workloads import send_changes

fleet = Fleet(2)
for node in fleet.nodes:
    mount_table_file_system(node, "16m")
with fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    for start in range(0, 249_000, 1000):
        if send_changes(owner, [make_upsert(f"i{index}", "jobs") for index in range(start, start + 1000)])[0] != 200:
            break
    for start in range(0, 3000, 500):
        peer.commit_changes([make_upsert(f"i{index}", "api") for index in range(start, start + 500)])
    fleet.wait_for_equal_digests(30)
    metadata = {} if "--control" in sys.argv else {"reason": "oom"}
    stops = [make_upsert("web-1", "web", "stopped", metadata=metadata)]
    if "--large" in sys.argv:
        stops += [
            make_upsert(f"i{index}", "jobs", "stopped", metadata={"reason": f"{index:01000}"}) for index in range(5000)
        ]
    status, body = send_changes(owner, stops)
    report_result(status != 200, f"the stop got {status} {body}; routes: {owner.get_route_ids('web')}")
