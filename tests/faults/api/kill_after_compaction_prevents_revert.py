"""After a kill that follows a compaction of the log, no earlier version can be reverted to.

Promise: docs/api.md (History and revert): a server's own history has gaps "after a power loss or a recovery from peers".
Trigger: the agent's `history` thread gets no CPU time while writes make it compact its log, and the agent gets SIGKILL.
Expected: a revert to a version from before those writes restores its rows.
Got: 409 `history_too_short`.
--control lets the thread run.
"""

# case: fixed K842

import ctypes
import os
import secrets
import signal
from pathlib import Path

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import list_thread_names
from lifecycle import restart_node

PTRACE_ATTACH = 16
WAIT_ALL_THREADS = 0x40000000

with Fleet(1) as fleet:
    (owner,) = fleet.nodes
    to_version = owner.commit_changes([make_upsert("web-0", "web")])
    pid = owner.process.pid
    (thread_id,) = (thread_id for thread_id, name in list_thread_names(pid).items() if name == "history")
    if not IS_CONTROL:
        # The thread sends the reply while it holds a lock, which it could never release once it is stopped.
        status_path = Path(f"/proc/{pid}/task/{thread_id}/status")
        wait_until(lambda: "State:\tS" in status_path.read_text(), 10, "the history thread sleeps")
        assert ctypes.CDLL(None).ptrace(PTRACE_ATTACH, thread_id, None, None) == 0, "ptrace cannot stop the thread"
        os.waitpid(thread_id, WAIT_ALL_THREADS)
    with (owner.data_directory / "rows.log").open("rb") as first_log:
        for _ in range(200):
            rows = [
                make_upsert(f"web-{index}", "web", metadata={"key": secrets.token_hex(100)}) for index in range(500)
            ]
            owner.commit_changes(rows)
            if os.fstat(first_log.fileno()).st_nlink == 0:
                break
        else:
            raise AssertionError("the log is never compacted")
    os.kill(pid, signal.SIGKILL)
    if not IS_CONTROL:
        os.waitpid(thread_id, WAIT_ALL_THREADS)
    restart_node(owner)
    status, body = owner.send_request("POST", "/v1/revert", {"to_version": to_version})
    row_count = len(owner.get_rows("app=web"))
    report_result(
        (status, row_count) != (200, 1), f"the revert returns {status} and leaves {row_count} rows: {body[:200]!r}"
    )
