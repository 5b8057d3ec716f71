"""One failed read of an intact muted.json lifts all mutes, and the next `zroute mute` makes that permanent.

Promises: docs/quarantine.md (the mute survives a restart), G6 (a failing disk fails only writes).
Trigger: at a restart exactly one read(2) of muted.json returns EIO (injected by strace). --control injects nothing.
Expected: the agent reads the file again, as it does rows.log, or exits. It never routes to the muted owner.
"""

# case: fixed K281

import signal

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import run_checked
from lifecycle import restart_node

with Fleet(3) as fleet:
    observer, faulty_owner, other_owner = fleet.nodes
    faulty_owner.commit_changes([make_upsert("wrong-1", "web")])
    wait_until(lambda: observer.get_route_ids("web") == ["wrong-1"], 10)
    run_checked(observer, "mute", faulty_owner.name)
    observer.kill(signal.SIGTERM)
    if not IS_CONTROL:
        options = f"-P {observer.data_directory}/muted.json -e trace=read -e inject=read:error=EIO:when=1"
        observer.command_prefix = f"strace -D -o /dev/null {options}".split()
    observer.start()
    wait_until(lambda: not observer.is_running() or observer.is_ready(), 20)
    if not observer.is_running():
        observer.command_prefix = []
        observer.start()
    wait_until(lambda: observer.get_route_ids("web") is not None and observer.is_ready(), 20)
    routes_after_error = observer.get_route_ids("web")
    run_checked(observer, "mute", other_owner.name)
    observer.command_prefix = []
    restart_node(observer)
    routes_after_restart = observer.get_route_ids("web")
report_result(
    bool(routes_after_error or routes_after_restart),
    f"fresh routes to the muted owner: {routes_after_error}; after a restart without errors: {routes_after_restart}",
)
