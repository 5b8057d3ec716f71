"""An unreadable sector in rows.log ends every start, although the table and the peers have all rows.

Promises: docs/storage.md (an unreadable `rows.log` is handled as damage: the agent recovers from peers, keeps the file
and warns), docs/guarantees.md (a failing disk fails only that server's writes).
Trigger: the agent restarts, and reads of rows.log return EIO (injected by strace).
Expected: the agent becomes ready, and its running instance stays routed.
--control overwrites the file with zeros instead, which loses the same data.
"""

# case: fixed K142

import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import read_log_tail

with Fleet(3) as fleet:
    owner, peer, _ = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_equal_digests(20)
    owner.kill()
    log_path = owner.data_directory / "rows.log"
    if IS_CONTROL:
        log_path.write_bytes(bytes(log_path.stat().st_size))
    else:
        owner.command_prefix = f"strace -D -f -o /dev/null -P {log_path} -e trace=read -e inject=read:error=EIO".split()
    for _ in range(12):
        if not owner.is_running():
            owner.start()
        time.sleep(1)
    is_running, routes, last_line = owner.is_running(), peer.get_route_ids("web"), read_log_tail(owner, 1)
report_result(
    not is_running or routes != ["web-1"],
    f"the agent runs: {is_running}; the peer's routes: {routes}; last log line: {last_line}",
)
