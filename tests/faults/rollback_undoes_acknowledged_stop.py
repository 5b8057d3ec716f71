"""The runbook's rollback undoes stops that are acknowledged while it runs, and the drain of a server that is down.

Promises: P1, P6; docs/runbook.md (Rollback).
Trigger: during the whole rollback to 0.1.0, or with --previous to 0.2.0, an orchestrator stops one instance after another
and repeats each write that fails. A drained server with a stopped row is down, and follows later. A row of 0.1.0 has the
address 0.0.0.0, which 0.2.0 would refuse in a write.
Expected: every server routes to exactly the instances that were neither stopped nor drained, and lists all rows.
"""

import contextlib
import signal
import threading
import time

import harness
from harness import BIN_DIRECTORY, REQUEST_ERRORS, Fleet, Node, make_upsert, report_result
from operator_helpers import becomes_true, run_checked
from rollback_support import FIRST_PROGRAM, roll_back_fleet

IDS = [f"web-{index}" for index in range(5000)]
stopped_ids: list[str] = []
stop_event = threading.Event()


def stop_instances(owner: Node) -> None:
    for instance_id in IDS:
        while instance_id not in stopped_ids[-1:]:
            time.sleep(0.02)
            with contextlib.suppress(RuntimeError, *REQUEST_ERRORS):
                owner.commit_changes([make_upsert(instance_id, "web", "stopped")])
                stopped_ids.append(instance_id)
        if stop_event.is_set():
            return


def get_states(node: Node) -> dict[str, tuple[str, bool]]:
    return {row["id"]: (row["state"], row["routable"]) for row in node.get_rows().values()}


harness.ZROUTE = FIRST_PROGRAM
with Fleet(3) as fleet:
    _, owner, down_node = fleet.nodes
    owner.commit_changes([{**make_upsert("unspecified", "job"), "address": "0.0.0.0:80"}])
    harness.ZROUTE = BIN_DIRECTORY / "zroute"
    for node in fleet.nodes:
        node.kill(signal.SIGTERM)
    for node in fleet.nodes:
        node.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 40)
    owner.commit_changes([make_upsert(instance_id, "web") for instance_id in IDS])
    down_node.commit_changes([make_upsert("drained", "job"), make_upsert("ended", "job")])
    down_node.commit_changes([make_upsert("ended", "job", "stopped")])
    run_checked(down_node, "drain")
    down_node.kill()

    orchestrator = threading.Thread(target=stop_instances, args=[owner], daemon=True)
    orchestrator.start()
    time.sleep(0.5)
    roll_back_fleet(fleet, fleet.nodes[:2])
    roll_back_fleet(fleet, [down_node])
    stop_event.set()
    orchestrator.join(20)
    assert stopped_ids and not orchestrator.is_alive()
    expected = dict.fromkeys([*IDS, "unspecified"], ("running", True)) | {"drained": ("running", False)}
    expected |= dict.fromkeys([*stopped_ids, "ended"], ("stopped", False))
    becomes_true(lambda: all(get_states(node) == expected for node in fleet.nodes), 20)
    differences = [sorted(get_states(node).items() ^ expected.items())[:6] for node in fleet.nodes]
report_result(any(differences), f"{len(stopped_ids)} acknowledged stops; differences on each server: {differences}")
