"""A removal names at most 1,024 writers, so a new server inherits the rows and the drain of the others.

Promise: docs/runbook.md (Dead server: a new server with a removed name and an empty disk starts without those rows and
their drain. Too many writers: a name may have 8,192).
Trigger: a server's rows are of 1,500 writers, since a write has failed before each. It is drained, dies and is removed.
Expected: its successor lists no row and is not drained.
Got: the removal keeps the 1,024 lowest writer ids, so about a third of the rows return, and as often the drain.
--reuse needs no fault. It repeats put, drain, leave and a start on an empty disk under one name, as an autoscaler does.
The removals of a name accumulate, so after about 1,070 cycles a new server starts drained. That takes about 12 minutes,
so a unit test of `Removal` covers it.
--control has 1,000 writers, or 1,000 cycles.
"""

# case: fixed K1053

import sys
import time

from disks import delete_state
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import get_member, is_dead, run_checked
from workloads import send_changes

WRITER_COUNT = 1000 if IS_CONTROL else 1500


def replace_server(node):
    delete_state(node)
    node.start()
    wait_until(node.is_ready, 60, f"the new {node.name} is ready")


def is_drained(node):
    return get_member(node, node.name)["verdict"] == "drained"


def reuse_name(node):
    for cycle in range(1, WRITER_COUNT + 1):
        node.commit_changes([make_upsert("web-1", "web")])
        run_checked(node, "drain")
        run_checked(node, "leave")
        assert node.process.wait(15) == 3, "the leave is not confirmed"
        replace_server(node)
        if is_drained(node):
            time.sleep(10)
            report_result(is_drained(node), f"after {cycle} cycles, the new server is {get_member(node, node.name)}")
    report_result(False, f"no new server is drained in {WRITER_COUNT} cycles")


with Fleet(3) as fleet:
    peer, _, owner = fleet.nodes
    if "--reuse" in sys.argv:
        reuse_name(owner)
    for index in range(WRITER_COUNT):
        changes = [make_upsert(f"job-{index}", "job")]
        (owner.data_directory / "rows.log").unlink()
        assert send_changes(owner, changes)[0] == 507, "the write to the deleted log has not failed"
        owner.commit_changes(changes)
        time.sleep(0.01)
    run_checked(owner, "drain", "--wait")
    owner.kill()
    wait_until(lambda: is_dead(peer, owner), 20, "the death")
    run_checked(peer, "member", "remove", owner.name)
    replace_server(owner)
    time.sleep(5)
    row_counts = {node.name: len(node.get_rows()) for node in fleet.nodes}
    report_result(any(row_counts.values()) or is_drained(owner), f"rows: {row_counts}; drained: {is_drained(owner)}")
