"""A loaded fleet of 0.4.0 and its followers upgrade one process at a time.

Promise: docs/runbook.md (Upgrade), P1, P6, and "a restart changes no route" of docs/guarantees.md.
Trigger: four agents and two followers of 0.4.0 (ZROUTE_0_4_0_BIN_DIR) restart with this release in turn, while each
agent takes writes. One follower goes first and the other last, so each release follows the other.
Expected: an agent that keeps running never lacks a fresh route to another server. In each mixed state, a start and a
stop on each agent reach all agents and followers. At the end, each agent lists exactly the acknowledged rows.
"""

# case: fixed timed

import itertools
import os
import signal
import threading
import time
from pathlib import Path

import followers
import harness
from followers import Follower
from harness import Fleet, Node, make_upsert, report_result, wait_until
from polling import is_true_within
from workloads import RouteSampler, send_changes, start_thread, write_canaries

INITIAL_ROW_COUNT = 2000

new_program = harness.ZROUTE
harness.ZROUTE = followers.ZROUTE = Path(os.environ["ZROUTE_0_4_0_BIN_DIR"]) / "zroute"
failures, is_load_stopped = [], threading.Event()


def make_row(node: Node, index: int, state: str = "running") -> dict:
    return make_upsert(f"i{index}", "load", state, hosts=[f"i{index}.{node.name}.example.org"], ports={"admin": 9000})


def write_rows(node: Node, states: dict[str, str]) -> None:
    """Start, stop and delete one row in each transaction, and repeat it until it is acknowledged."""
    for index in itertools.count():
        if is_load_stopped.wait(0.02):
            return
        rows = [make_row(node, INITIAL_ROW_COUNT + index), make_row(node, INITIAL_ROW_COUNT // 2 + index, "stopped")]
        while (response := send_changes(node, [*rows, {"op": "delete", "id": f"i{index}"}]))[0] in (0, 503):
            time.sleep(0.02)
        if response[0] != 200:
            failures.append(f"{node.name} refused a write: {response}")
            return
        states.update({row["id"]: row["state"] for row in rows})
        del states[f"i{index}"]


def check_propagation(step: str) -> None:
    for state, expected in [("running", sorted(node.name for node in fleet.nodes)), ("stopped", [])]:
        for node in fleet.nodes:
            node.commit_changes([make_upsert(node.name, "probe", state)])
        for reader in [*fleet.nodes, first_follower, last_follower]:
            if not is_true_within(
                lambda: (ids := reader.get_route_ids("probe")) is not None and sorted(ids) == expected, 10
            ):
                failures.append(f"after {step}, {reader.name} routes {reader.get_route_ids('probe')}, not {expected}")


def upgrade_agent(node: Node) -> None:
    observers = [other for other in fleet.nodes if other is not node]
    sampler = RouteSampler(observers, [f"canary-{owner.name}" for owner in fleet.nodes])
    node.kill(signal.SIGTERM)
    node.start()
    wait_until(node.is_ready, 30, f"{node.name} is ready")
    check_propagation(f"the upgrade of {node.name}")
    time.sleep(2)
    failures.extend(f"during the upgrade of {node.name}: {failure}" for failure in sampler.stop_sampling().items())


def upgrade_follower(follower: Follower) -> None:
    follower.kill(signal.SIGTERM)
    follower.launch(fleet.nodes[1:3])
    check_propagation(f"the upgrade of {follower.name}")


with Fleet(4) as fleet:
    write_canaries(fleet)
    expected_states = {
        node.name: {f"i{index}": "running" for index in range(INITIAL_ROW_COUNT)} for node in fleet.nodes
    }
    for node in fleet.nodes:
        node.commit_changes([make_row(node, index) for index in range(INITIAL_ROW_COUNT)])
    first_follower, last_follower = (Follower(fleet, index, fleet.nodes[1:3]) for index in range(2))
    writers = [start_thread(write_rows, node, expected_states[node.name]) for node in fleet.nodes]

    harness.ZROUTE = followers.ZROUTE = new_program
    upgrade_follower(first_follower)
    for node in fleet.nodes:
        upgrade_agent(node)
    upgrade_follower(last_follower)

    is_load_stopped.set()
    for writer in writers:
        writer.join()
    fleet.wait_for_equal_digests(30)
    expected = {(name, row_id): state for name, states in expected_states.items() for row_id, state in states.items()}
    for node in fleet.nodes:
        rows = node.get_rows("app=load")
        if differences := {(key, row["state"]) for key, row in rows.items()} ^ expected.items():
            failures.append(f"{node.name} differs from the acknowledged rows in {sorted(differences)[:3]}")
        if unrouted := [key for key, row in rows.items() if row["routable"] != (row["state"] == "running")]:
            failures.append(f"{node.name} has the wrong `routable` for {unrouted[:3]}")
    for follower in [first_follower, last_follower]:
        for node in fleet.nodes:
            last_index = max(int(row_id[1:]) for row_id in expected_states[node.name])
            for index, expected_status in [(0, 404), (last_index, 200)]:
                path = f"/v1/hosts/i{index}.{node.name}.example.org"
                if not is_true_within(lambda: follower.send_request("GET", path)[0] == expected_status, 10):
                    failures.append(f"{follower.name} does not answer {path} with {expected_status}")
report_result(bool(failures), "; ".join(failures) or f"the fleet has kept its routes and {len(expected)} rows")
