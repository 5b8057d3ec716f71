"""The history and reverts differ from a model that applies the writes in the order of their versions.

Promise: docs/api.md (History and revert): a revert writes this server's rows as they were at its version, and a kill
leaves no gap.
Trigger: concurrent clients send large and small transactions that change and delete the same rows, so that the small
overtake the large. Leases of other rows end meanwhile, and every other round ends with a kill.
Expected: the history has each change after the one that it has replaced. A revert to the version of any write, or to
before its actor, gives the model's rows.
--control sends one write at a time.
"""

# case: fixed K1030

import contextlib
import http.client
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import API_PORT, IS_CONTROL, REQUEST_ERRORS, Fleet, make_upsert, report_result
from lifecycle import restart_node

ROUND_COUNT = 6
# The changes of each client's writes in one round.
CLIENT_SIZES = [[9000, 1100], [3000, 5000], [1, 2] * 6, [3, 1] * 6]
SHARED_IDS = [f"shared-{index}" for index in range(8)]
CHECKED_WRITE_COUNT = 6
LIMITS = ["--history-disk-mib=256", "--max-changes-per-second=10000000"]

Rows = dict[str, int]


def create_write(number: int, change_count: int) -> list[dict]:
    """Return changes whose weight is number. The version of the last, a row of its own, orders the write."""
    shared_ids = generator.sample(SHARED_IDS, min(change_count, len(SHARED_IDS)))
    ids = [f"bulk-{index}" for index in range(change_count - len(shared_ids))] + shared_ids
    changes = [
        {"op": "delete", "id": row_id} if generator.random() < 0.3 else make_upsert(row_id, "web", weight=number)
        for row_id in ids
    ]
    lease = make_upsert(f"leased-{number}", "leased", weight=number, ttl_seconds=1)
    return [*changes, lease, make_upsert(f"write-{number}", "write", weight=number)]


def send_writes(bodies: dict[int, str]) -> list[int]:
    """Return the numbers of the writes that are acknowledged."""
    acknowledged = []
    with contextlib.suppress(*REQUEST_ERRORS):
        for number, body in bodies.items():
            with contextlib.closing(http.client.HTTPConnection(agent.ip, API_PORT, timeout=60)) as connection:
                connection.request("POST", "/v1/transactions", body, {"Zroute-Actor": f"actor-{number}"})
                assert connection.getresponse().status == 200
            acknowledged.append(number)
    return acknowledged


def apply_changes(rows: Rows, changes: list[dict]) -> Rows:
    rows = rows | {change["id"]: change.get("weight") for change in changes}
    return {row_id: weight for row_id, weight in rows.items() if weight}


def list_rows() -> Rows:
    return {row_id: row["weight"] for (_, row_id), row in agent.get_rows().items()}


def check(holds: bool, message: str) -> None:
    if not holds:
        report_result(True, f"round {round_index}: {message}")


def check_revert(request: dict, expected: Rows) -> None:
    status, body = agent.send_request("POST", "/v1/revert", request)
    check(status == 200, f"{request} has returned {status} {body[:200]!r}")
    difference = sorted(list_rows().items() ^ expected.items())
    check(not difference, f"after {request}, {len(difference)} rows differ, such as {difference[-4:]}")


def check_history(row_id: str, states: list[Rows]) -> int:
    """Check the last changes of one row against states. Return how many were applied before an earlier version."""
    lines = list(map(json.loads, agent.send_request("GET", f"/v1/history?id={row_id}")[1].splitlines()))
    check(all("id" in line for line in lines), "the history has a gap")
    weights = [rows.get(row_id) for rows in states]
    expected = [(before, after) for before, after in zip(weights, weights[1:], strict=False) if before != after]
    lines = lines[len(lines) - len(expected) :]
    listed = [tuple(line[key] and line[key]["weight"] for key in ("before", "after")) for line in lines]
    check(listed == expected, f"the history of {row_id} ends with {listed}, not {expected}")
    return sum(earlier["time"] > later["time"] for earlier, later in zip(lines, lines[1:], strict=False))


generator, numbers, overtaking_count = random.Random(1), iter(range(1, 65536)), 0
with Fleet(1, extra_arguments=LIMITS) as fleet, ThreadPoolExecutor(1 if IS_CONTROL else len(CLIENT_SIZES)) as executor:
    [agent] = fleet.nodes
    for round_index in range(ROUND_COUNT):
        states = [list_rows()]
        clients = [{(number := next(numbers)): create_write(number, size) for size in sizes} for sizes in CLIENT_SIZES]
        writes = {number: changes for client in clients for number, changes in client.items()}
        bodies = [{number: json.dumps({"changes": writes[number]}) for number in client} for client in clients]
        futures = [executor.submit(send_writes, client_bodies) for client_bodies in bodies]
        if round_index % 2:
            while len(agent.get_rows("app=write")) < sum(row_id.startswith("write") for row_id in states[0]) + 12:
                time.sleep(0.001)
            agent.kill()
        acknowledged = {number for future in futures for number in future.result()}
        if round_index % 2:
            restart_node(agent)
        versions = {row["weight"]: row["version"] for row in agent.get_rows("app=write").values()}
        check(acknowledged <= set(versions), "an acknowledged write is missing")
        order = sorted(writes.keys() & versions, key=versions.get)
        for number in order:
            states.append(apply_changes(states[-1], writes[number]))
        check(list_rows() == states[-1], "the rows are not those of the model")
        overtaking_count += sum(check_history(row_id, states) for row_id in SHARED_IDS)
        # Each large write, and the write after it, which may have overtaken it.
        indexes = {index + step for index, number in enumerate(order) for step in (0, 1) if len(writes[number]) > 1000}
        indexes = sorted(indexes & set(range(len(order)))) or [0]
        for index in generator.sample(indexes, min(len(indexes), CHECKED_WRITE_COUNT)):
            check_revert({"before_actor": f"actor-{order[index]}"}, states[index])
            check_revert({"to_version": versions[order[index]]}, states[index + 1])
    assert IS_CONTROL or overtaking_count, "no change has overtaken another"
    report_result(False, f"{overtaking_count} changes have overtaken an earlier one of their row")
