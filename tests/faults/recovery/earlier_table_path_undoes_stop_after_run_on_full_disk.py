"""After a return to an earlier `table-path`, an agent routes an instance that it has shown as stopped.

Promises: P6 and FRESH-1 (a shown stop holds across restarts, also in stale answers), P2, and
crates/zroute/README.md#the-tables-file (the rows of a table that is older than another are hidden).
Trigger: the observer's disk is full. It restarts with another `table-path` and shows a stop. The setting is rolled
back, and the observer restarts while it is cut off.
Expected: the rows of the earlier table are hidden until their owners confirm them.
Got: the observer lists the older version, and gives the stopped instance as a last known route, until the heal.
Cause: `is_table_outdated` (zroute-proto/src/replicas/saved_state/restore.rs) learns of the later process only from the
log, which that process could not write. A process that cannot save table-location.json only warns.
--control leaves space on the disk.
"""

# case: fixed K1108

import time

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states
from lifecycle import restart_node
from workloads import send_changes

fleet = Fleet(3)
owner, observer, _ = fleet.nodes
disk = mount_tmpfs(fleet.directory / "disk", "8m")
observer.data_directory = disk / "data"

with fleet:
    owner.commit_changes([make_upsert("web-1", "web")])
    wait_until(lambda: observer.get_route_ids("web"), 20, "the instance is routed")
    observer.kill()
    if not IS_CONTROL:
        fill_file_system(disk)
    first_path = observer.table_path
    observer.table_path = first_path.with_suffix(".second")
    restart_node(observer)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    wait_until(lambda: get_states(observer, "web") == {"web-1": "stopped"}, 20, "the observer shows the stop")
    time.sleep(1)
    fleet.cut_network([observer])
    observer.table_path = first_path
    observer.kill()
    observer.start()
    wait_until(lambda: send_changes(observer, [make_upsert("api-1", "api")])[0] in (200, 507), 40, "writes are handled")
    route_ids = [route["id"] for route in observer.get_json("/v1/routes/web?stale=true")["routes"]]
    states = get_states(observer, "web")
    report_result(bool(route_ids) or "running" in states.values(), f"last known routes: {route_ids}; rows: {states}")
