"""On a full tmpfs, expiring leases mask the owner's own rows, and a later stop gets no reply (K48).

Promise: stops need no space (crates/zroute-table/README.md) and pass every limit (docs/quarantine.md).
Trigger: another program fills the table's file system. Then 900 leases expire, and a client stops an unrelated row. No
client adds anything. Expected: 200, and a fresh route for the remaining instance. Got: no reply, and stale answers.
--control writes the 900 rows without leases.
--lookup also expects that the acknowledged stop fits in the table, so that the owner's own lookup is fresh.
--exhausted has 9,000 leases, and then adds rows until the table refuses them.
"""

# case: fixed K48
# case: fixed K230 -- --lookup
# case: fixed K230 -- --lookup --exhausted

import itertools
import os
import sys
import time

from disks import fill_file_system, mount_table_file_system
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from workloads import send_changes

IS_EXHAUSTED = "--exhausted" in sys.argv

fleet = Fleet(2)
owner = fleet.nodes[0]
mount_table_file_system(owner, "16m")
with fleet:
    lease = {} if IS_CONTROL else {"ttl_seconds": 10 if IS_EXHAUSTED else 2}
    indexes = range(9000 if IS_EXHAUSTED else 900)
    rows = [make_upsert(f"j{index}", "job", metadata={"k": os.urandom(100).hex()}, **lease) for index in indexes]
    owner.commit_changes([*rows, make_upsert("web-1", "web"), make_upsert("web-2", "web")])
    fill_file_system(owner.table_path.parent)
    for batch in itertools.count() if IS_EXHAUSTED else ():
        fillers = [
            make_upsert(f"f{batch}-{index}", "filler", metadata={"k": os.urandom(400).hex()}) for index in range(20)
        ]
        if send_changes(owner, fillers, timeout_s=20)[0] != 200:
            break
    time.sleep(13 if IS_EXHAUSTED else 5)
    status, _ = send_changes(owner, [make_upsert("web-1", "web", "stopped")], timeout_s=20)
    route_ids = owner.get_route_ids("web")
    is_stale = "--lookup" in sys.argv and route_ids is None
    report_result(status != 200 or is_stale, f"the stop got {status or 'no reply in 20 s'}; fresh routes: {route_ids}")
