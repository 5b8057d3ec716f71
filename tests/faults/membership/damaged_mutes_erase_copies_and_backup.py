"""A start with a damaged muted.json erases the peers' copy of the mutes, and then overrides a current backup too.

Promise: docs/runbook.md (Lost disk): "The agent recovers up to 64 mutes from its peers".
Trigger: a server mutes an owner and is backed up. Its muted.json is truncated, and it restarts with a warning.
The operator restores the backup, which has the mute. Nobody has lifted it, and all peers keep running.
Expected: the server has no route to the muted owner.
--control restores the backup without the start in between.
"""

# case: fixed K481

import time

from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked

with Fleet(3) as fleet:
    owner, observer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    run_checked(observer, "mute", owner.name)
    time.sleep(1)
    backup = create_backup(observer)
    observer.kill()
    (observer.data_directory / "muted.json").write_text("")
    if not IS_CONTROL:
        observer.start()
        wait_until(observer.is_ready, 40)
        time.sleep(2)
    replace_disk(observer, backup)
    observer.start()
    wait_until(observer.is_ready, 40)
    time.sleep(2)
    routes, warnings = observer.get_route_ids("web"), observer.get_json("/v1/status")["warnings"]
    assert routes is not None, "the table is stale"
report_result(routes != [], f"fresh routes to the muted owner after the restore: {routes}; warnings: {warnings}")
