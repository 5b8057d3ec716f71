"""After a restart on a failing disk, a repeated stop gets 200 although no sync has stored it. A power loss undoes it.

Promises: DUR-1 (an acknowledged write survives a power loss), API-2 (the reply comes once the write is on disk), DUR-7.
Trigger: the fdatasync of a stop hangs, and the agent is restarted. From then on every sync fails with EIO. The client
repeats its stop, as docs/api.md prescribes. The host then loses power, which the script emulates by truncating the log
to its last synced length, after it has checked that no sync has succeeded. The fleet has one server. In a larger one
the reply is the same, but a connected peer has the stop.
Expected: the repetition gets 507, like any other write.
Got: it gets 200. After the reboot, the instance is listed as running.
Cause: `read_log` (zroute/src/agent/log_file.rs) only warns if it cannot sync the log, and replays the frame from the
page cache. `accept_plan` (zroute-proto/src/writer/plan.rs) then takes the repetition for one of committed rows, and
sets `log_write_count` to 0, so the reply does not wait for the failing checkpoint.
--control lets the syncs of the second process succeed.
"""

# case: fixed K1104

import contextlib
import os
import subprocess
import time

from harness import IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from inspection import get_states, list_thread_names
from lifecycle import start_nodes, wait_for_writes
from workloads import start_thread


def stall_log_syncs(node):
    """Delay each fdatasync of the log's thread for as long as the returned process runs."""
    thread_id = next(key for key, name in list_thread_names(node.process.pid).items() if name == "log")
    arguments = ["strace", "-p", str(thread_id), "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=60s"]
    tracer = subprocess.Popen(arguments, stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline(), "strace has not attached"
    return tracer


def send_stop(node):
    with contextlib.suppress(*REQUEST_ERRORS):
        return node.send_request("POST", "/v1/stop", {"ids": ["web-1"]})[0]


with Fleet(1) as fleet:
    owner = fleet.nodes[0]
    log_path, trace_path = owner.data_directory / "rows.log", fleet.directory / "syncs.txt"
    owner.commit_changes([make_upsert("web-1", "web")])
    synced_length = log_path.stat().st_size
    tracer = stall_log_syncs(owner)
    start_thread(send_stop, owner)
    wait_until(lambda: log_path.stat().st_size > synced_length, 10, "the stop is in the page cache")
    owner.process.kill()
    tracer.kill()
    owner.kill()
    owner.command_prefix = ["strace", "-D", "-f", "--seccomp-bpf", "-o", trace_path, "-e", "trace=fsync,fdatasync"]
    if not IS_CONTROL:
        owner.command_prefix += ["-e", "inject=fsync,fdatasync:error=EIO"]
    owner.start()
    wait_for_writes(owner)
    status = send_stop(owner)
    owner.simulate_reboot()
    time.sleep(0.5)
    sync_count = trace_path.read_text().count("= 0")
    assert bool(sync_count) == IS_CONTROL, f"{sync_count} syncs have succeeded"
    if not sync_count:
        os.truncate(log_path, synced_length)
    start_nodes(owner)
    state = get_states(owner, "web").get("web-1")
    report_result(
        status == 200 and state != "stopped",
        f"the stop got {status} after {sync_count} successful syncs; after the power loss the row is {state}",
    )
