"""A revert to a version that was lost with the disk restores the rows of the backup, and reports success.

Promise: docs/api.md (History and revert): a revert writes the rows "as they were at V", or is refused.
Trigger: a server stops an instance, and is restored from a backup that predates the stop, which no peer holds.
Its orchestrator writes the stop again. The operator then reverts to the version of the lost stop.
Expected: the revert is refused, as a wait for that version is, and the instance stays stopped.
Got: 200, and the instance is routed again.
--control keeps the disk.
"""

# case: fixed K900

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from lifecycle import wait_for_writes

with Fleet(1) as fleet:
    (owner,) = fleet.nodes
    owner.commit_changes([make_upsert("web-0", "web")])
    backup = create_backup(owner)
    stop_version = owner.commit_changes([make_upsert("web-0", "web", "stopped")])
    if not IS_CONTROL:
        replace_disk(owner, backup)
        owner.start(bootstrap=True)
        wait_for_writes(owner)
    owner.commit_changes([make_upsert("web-0", "web", "stopped"), make_upsert("web-1", "web", "starting")])
    status, body = owner.send_request("POST", "/v1/revert", {"to_version": stop_version})
    state = owner.get_rows("id=web-0")[owner.name, "web-0"]["state"]
    report_result(state != "stopped", f"the revert returns {status}, and web-0 is {state}: {body[:160]!r}")
