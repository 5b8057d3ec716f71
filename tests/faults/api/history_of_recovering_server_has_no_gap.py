"""The history of a server that still recovers from a backup lacks its later changes, and marks no gap.

Promise: docs/api.md (History and revert): the history has a gap "where this agent may lack changes".
Trigger: a server starts from a backup, and cannot reach the peer that holds its later write.
Expected: its history ends with a gap.
Got: it ends with the last change of the backup.
--control takes the backup after the later write, and leaves the network alone.
"""

# case: fixed K901

import json

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("web-0", "web")])
    backup = create_backup(owner)
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(30)
    if IS_CONTROL:
        backup = create_backup(owner)
    else:
        fleet.cut_network([owner])
    replace_disk(owner, backup)
    owner.start()
    path = f"/v1/history?node={owner.name}"
    wait_until(lambda: owner.send_request("GET", path)[0] == 200, 30, "the agent serves its history")
    lines = [json.loads(line).get("id", "gap") for line in owner.send_request("GET", path)[1].splitlines()]
    report_result(lines[-1] == "web-0", f"the history is {lines}")
