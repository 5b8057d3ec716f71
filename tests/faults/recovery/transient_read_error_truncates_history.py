"""One failed read of an intact history.log makes the agent truncate it, so no earlier version can be restored.

Promise: docs/storage.md, "Damage" (a file that cannot be read may be intact, so nothing is changed); docs/api.md,
"History and revert" (gaps follow only a power loss or a recovery from peers).
Trigger: after a restart, the first pread(2) of history.log by the thread that appends to it returns EIO (injected by
strace). The agent is then restarted without any fault.
Expected: the history has its changes, and a revert succeeds.
--control injects nothing.
"""

# case: fixed K1002

import signal
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

with Fleet(1) as fleet:
    agent = fleet.nodes[0]
    version = agent.commit_changes([make_upsert("web-1", "web")])
    agent.commit_changes([{"op": "delete", "id": "web-1"}])
    agent.commit_changes([make_upsert(f"job-{index}", "job") for index in range(100)])
    # A start compacts rows.log, from which the agent could otherwise derive the changes again.
    agent.kill(signal.SIGTERM)
    agent.start()
    wait_until(agent.is_ready, 40, "the agent is ready")
    agent.kill(signal.SIGTERM)
    history_path, trace_path = agent.data_directory / "history.log", fleet.directory / "trace"
    previous_size = history_path.stat().st_size
    if not IS_CONTROL:
        options = f"-P {history_path} -e trace=pread64 -e inject=pread64:error=EIO:when=1"
        agent.command_prefix = f"strace -D -f -o {trace_path} {options}".split()
    agent.start()
    wait_until(agent.is_ready, 40, "the agent is ready")
    agent.commit_changes([make_upsert("job-100", "job")])
    time.sleep(1)
    assert IS_CONTROL or "INJECTED" in trace_path.read_text(), "no read has failed"
    agent.kill(signal.SIGTERM)
    agent.command_prefix = []
    agent.start()
    wait_until(agent.is_ready, 40, "the agent is ready")
    size = history_path.stat().st_size
    status, body = agent.send_request("POST", "/v1/revert", {"to_version": version, "dry_run": True})
    report_result(
        status != 200, f"history.log has {size} bytes after {previous_size}; the revert: {status} {body[:150]!r}"
    )
