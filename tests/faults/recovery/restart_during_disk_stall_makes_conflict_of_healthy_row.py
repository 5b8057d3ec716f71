"""A restart during a disk stall turns a healthy row, which no client has touched, into a lasting conflict.

Promises: docs/guarantees.md (a restart or a stalled disk changes no route of a healthy server; a conflict needs a lost
disk or a replaced server).
Trigger: fdatasync of the log stalls while the log has a transaction that deletes 70 other rows. Meanwhile the check of
web-1 fails and passes again. The agent is restarted with its disk and its table, and the client repeats its deletes.
Expected: web-1 stays routed.
Got: the agent has abandoned the transaction, and published the verdicts under a new writer. The start replays the
transaction, whose forgotten deletes make a conflict of that verdict. The app gets fresh empty answers on every server.
--control ends the stall before the restart.
"""

# case: open K1051

import contextlib
import signal
import socket
import subprocess
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_answers, list_thread_names
from lifecycle import wait_for_writes
from workloads import send_changes, start_thread

JOB_COUNT = 70


def stall_log_syncs(node):
    """Delay each fdatasync of the log's thread for as long as the returned process runs."""
    thread_id = next(key for key, name in list_thread_names(node.process.pid).items() if name == "log")
    arguments = ["strace", "-p", str(thread_id), "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=60s"]
    tracer = subprocess.Popen(arguments, stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline(), "strace has not attached"
    return tracer


def create_listener():
    return socket.create_server(("127.0.0.2", 8080), backlog=1024)


with Fleet(3) as fleet:
    owner, peer, _ = fleet.nodes
    listener = create_listener()
    jobs = [make_upsert(f"job-{index}", "job", "stopped") for index in range(JOB_COUNT)]
    deletes = [{"op": "delete", "id": job["id"]} for job in jobs]
    owner.commit_changes([make_upsert("web-1", "web", check={"type": "tcp"}), *jobs])
    wait_until(lambda: peer.get_route_ids("web"), 10, "web-1 is routed")
    time.sleep(1)
    tracer = stall_log_syncs(owner)
    start_thread(send_changes, owner, deletes)
    time.sleep(0.5)
    listener.close()
    wait_until(lambda: peer.get_route_ids("web") == [], 15, "web-1 is unhealthy")
    listener = create_listener()
    wait_until(lambda: peer.get_route_ids("web"), 15, "web-1 is routed again")
    if IS_CONTROL:
        tracer.kill()
        time.sleep(2)
    owner.process.send_signal(signal.SIGKILL)
    with contextlib.suppress(ProcessLookupError):
        tracer.kill()
    owner.kill()
    owner.start()
    wait_for_writes(owner)
    owner.commit_changes(deletes)
    fleet.wait_for_equal_digests(30)
    time.sleep(15)
    answers = get_answers(fleet.nodes, "web")
    verdict = peer.get_json("/v1/explain/web-1")["instances"][0]["verdict"]
    report_result(any(answer != ["web-1"] for answer in answers.values()), f"routes: {answers}; web-1 is {verdict}")
