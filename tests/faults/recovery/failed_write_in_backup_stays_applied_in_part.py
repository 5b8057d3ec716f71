"""Half of a failed transaction that a backup holds stays applied on every node.

Promise: P5, docs/api.md, a write "is applied whole or not at all"; P2; with --restarts also P1, docs/guarantees.md.
Trigger: one transaction stops web-1 and starts web-2. A backup copies the log before its fdatasync fails. The owner
later deletes a row of another app, and then starts from the backup without its table during a cut.
Expected: after the heal, either web-1 runs and web-2 is absent, or web-1 is stopped and web-2 runs.
Got: web-1 is stopped and web-2 is absent, so the app has no route.
--restarts has no cut and no delete, but 50 restarts with a write between the backup and its restore.
--lagging lets the restored owner reach a peer that has missed everything since the failed write.
--control takes the backup before the transaction. It needs strace.
"""

# case: fixed K25
# case: fixed K25 -- --lagging
# case: fixed K25 -- --restarts

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from disks import back_up_disk, lose_disk_and_table
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_states
from lifecycle import try_restart_node
from partitions import isolate_holder, isolate_lagging_peer

HAS_LAGGING_PEER = "--lagging" in sys.argv
HAS_RESTARTS = "--restarts" in sys.argv
VALID_STATES = [{"web-1": "running"}, {"web-1": "stopped", "web-2": "running"}]

with Fleet(3) as fleet, ThreadPoolExecutor() as pool:
    owner, lagging_peer, holder = fleet.nodes
    owner.commit_changes([make_upsert("web-1", "web"), make_upsert("job-1", "job")])
    time.sleep(2)
    if HAS_LAGGING_PEER:
        isolate_lagging_peer(fleet, lagging_peer)
    if IS_CONTROL:
        back_up_disk(owner)
    log_path = owner.data_directory / "rows.log"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-o",
            "/dev/null",
            "-p",
            str(owner.process.pid),
            "-P",
            log_path,
            "-e",
            "trace=fdatasync",
            "-e",
            "inject=fdatasync:error=EIO:delay_enter=800000",
        ],
        stderr=subprocess.PIPE,
    )
    assert b"attached" in tracer.stderr.readline()
    log_content = log_path.read_bytes()
    changes = [make_upsert("web-1", "web", "stopped"), make_upsert("web-2", "web")]
    write = pool.submit(owner.send_request, "POST", "/v1/transactions", {"changes": changes})
    wait_until(lambda: log_path.read_bytes() != log_content, 10, "the log has the transaction")
    if not IS_CONTROL:
        back_up_disk(owner)
    assert write.result()[0] == 507, write.result()
    tracer.terminate()
    tracer.wait()

    if HAS_RESTARTS:
        for index in range(50):
            assert try_restart_node(owner)
            owner.commit_changes([make_upsert(f"job-{index + 2}", "job")])
    else:
        owner.commit_changes([{"op": "delete", "id": "job-1"}])
    owner.commit_changes([make_upsert("last-1", "last")])
    holders = [owner, holder] if HAS_LAGGING_PEER else fleet.nodes
    wait_until(
        lambda: all(node.get_route_ids("last") and node.get_route_ids("web") == ["web-1"] for node in holders), 20
    )

    if HAS_LAGGING_PEER:
        owner.kill()
        isolate_holder(fleet, holder)
    elif not HAS_RESTARTS:
        fleet.cut_network([owner])
    lose_disk_and_table(owner, restores_backup=True)
    try_restart_node(owner)
    fleet.heal_network()
    fleet.wait_for_all(lambda node: node.get_route_ids("last"), 40, "the owner recovers")
    fleet.wait_for_equal_digests(20)
    states = [get_states(node, "web") for node in fleet.nodes]
    report_result(any(state not in VALID_STATES for state in states), f"the rows of web on each node: {states}")
