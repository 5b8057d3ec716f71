"""One failed read of an intact rows.log loses acknowledged writes if the resumed table lacks them.

Promises: P1 (an acknowledged write survives its owner's restart), docs/guarantees.md (a failing disk fails only
writes).
Trigger: the table's file system of a fleet's only server is full, so lease expiries move its rows to private memory. It
acknowledges a stop and a delete. The agent restarts, and one read(2) of rows.log returns EIO (injected by strace).
Expected: after another restart `web-1` is stopped and `web-2` is absent. --control injects nothing.
"""

# case: fixed K142

import os
import time

from disks import fill_file_system, mount_tmpfs
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states
from lifecycle import try_restart_node

fleet = Fleet(1)
(owner,) = fleet.nodes
owner.table_path = mount_tmpfs(fleet.directory / "table", "16m") / "table"
with fleet:
    jobs = [
        make_upsert(f"j{index}", "job", metadata={"k": os.urandom(100).hex()}, ttl_seconds=2) for index in range(900)
    ]
    owner.commit_changes([*jobs, *(make_upsert(f"web-{index}", "web") for index in (1, 2, 3))])
    fill_file_system(owner.table_path.parent)
    time.sleep(3.5)
    owner.commit_changes([make_upsert("web-1", "web", "stopped"), {"op": "delete", "id": "web-2"}])
    owner.kill()
    for path in owner.table_path.parent.glob("fill*"):
        path.unlink()
    if not IS_CONTROL:
        options = f"-P {owner.data_directory}/rows.log -e trace=read -e inject=read:error=EIO:when=2"
        owner.command_prefix = f"strace -D -f -o /dev/null {options}".split()
    owner.start()
    time.sleep(5)
    owner.command_prefix = []
    try_restart_node(owner)
    time.sleep(1)
    states, routes = get_states(owner, "web"), owner.get_route_ids("web")
report_result(states != {"web-1": "stopped", "web-3": "running"}, f"states: {states}; fresh routes: {routes}")
