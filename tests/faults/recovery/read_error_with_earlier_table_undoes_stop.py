"""One failed read of an intact rows.log undoes a stop and a drain if the resumed table is older than the log.

Promises: P1 (an acknowledged write survives its owner's restart), P6, docs/guarantees.md (a failing disk fails only
writes).
Trigger: a fleet's only server moves to another `table-path`, stops `web-1` and drains. The setting is reverted, and at
that start one read(2) of rows.log returns EIO (injected by strace).
Expected: after another restart `web-1` is stopped. --control injects nothing.
"""

# case: fixed K142

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states, run_checked
from lifecycle import try_restart_node

with Fleet(1) as fleet:
    (owner,) = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    earlier_path, owner.table_path = owner.table_path, owner.table_path.with_suffix(".second")
    try_restart_node(owner)
    owner.commit_changes([make_upsert("web-1", "web", "stopped")])
    run_checked(owner, "drain")
    owner.kill()
    owner.table_path = earlier_path
    if not IS_CONTROL:
        options = f"-P {owner.data_directory}/rows.log -e trace=read -e inject=read:error=EIO:when=1"
        owner.command_prefix = f"strace -D -f -o /dev/null {options}".split()
    owner.start()
    time.sleep(5)
    owner.command_prefix = []
    try_restart_node(owner)
    states, routes = get_states(owner, "web"), owner.get_route_ids("web")
report_result(states != {"web-1": "stopped"}, f"states: {states}; fresh routes: {routes}")
