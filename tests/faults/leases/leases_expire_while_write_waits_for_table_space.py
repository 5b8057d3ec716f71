"""While a write waits for table space, leases age at full speed, so its client's healthy instances expire everywhere.

Promise: docs/health.md (if a write takes over 500 ms, leases age by only 500 ms until its reply, since its client may be
unable to renew).
Trigger: another program fills the owner's table file system, and 900 leases of finished jobs expire (as in K48). A client
then sends one transaction that renews web-1 and stops web-2, and waits for the reply.
Expected: the peer routes web-1 for as long as that reply is outstanding.
--control leaves the file system empty.
"""

# case: fixed K111

import os
import time

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result

fleet = Fleet(2)
owner, peer = fleet.nodes
owner.table_path = mount_tmpfs(fleet.directory / "table", "16m") / "table"
with fleet:
    jobs = [
        make_upsert(f"j{index}", "job", metadata={"k": os.urandom(100).hex()}, ttl_seconds=2) for index in range(900)
    ]
    renewal = make_upsert("web-1", "web", ttl_seconds=5)
    owner.commit_changes([*jobs, renewal, make_upsert("web-2", "web")])
    if not IS_CONTROL:
        fill_file_system(owner.table_path.parent)
    statuses = []
    try:
        for state in ["running"] * 4 + ["stopped"] * 10:
            body = {"changes": [renewal, make_upsert("web-2", "web", state)]}
            statuses.append(owner.send_request("POST", "/v1/transactions", body, timeout_s=10)[0])
            time.sleep(1)
    except TimeoutError:
        statuses.append("no reply in 10 s")
    verdict = peer.get_json("/v1/explain/web-1")["instances"][0]["verdict"]
report_result(verdict == "expired", f"web-1 is {verdict} on the peer; renewals: {statuses}")
