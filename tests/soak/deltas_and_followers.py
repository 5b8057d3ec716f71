"""Checks every answer of 5 agents and 2 followers while rows change as deltas and random faults occur.

Usage: deltas_and_followers.py SEED EPISODE_COUNT
Each write of a row has its own weight, so a route names its write. Addresses and metadata change rarely.
"""

import itertools
import json
import math
import random
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from threading import Event, Lock, Thread

from disks import fill_file_system, mount_table_file_system, mount_tmpfs, release_file_system
from followers import Follower
from harness import REQUEST_ERRORS, Fleet, Node, make_upsert, report_result
from network_clients import decode_serial, encode_serial, query_dns
from polling import is_true_within

ROW_IDS = [f"row-{index}" for index in range(24)]
# P7's bound, and the 5 s that a follower may add.
STOP_BOUND_S = 20


@dataclass
class Write:
    row: dict
    end: float = math.inf


seed, episode_count = map(int, sys.argv[1:3])
generator, serials = random.Random(seed), itertools.count(1 << 17)
# By node and id. The index of a write is its weight minus 1.
writes: dict[tuple[str, str], list[Write]] = defaultdict(list)
problems: list[str] = []
counts: Counter[str] = Counter()
write_locks: dict[str, Lock] = defaultdict(Lock)
may_write = Event()


def create_write(owner: Node, row_id: str, state: str, draw: float) -> Write:
    history = writes[owner.name, row_id]
    row = dict(history[-1].row) if history else make_upsert(row_id, owner.name)
    if draw < 0.01 or not history:
        row["address"] = encode_serial(next(serials))
    if draw > 0.98 or not history:
        row["metadata"] = {"build": f"{next(serials):08x}"}
    history.append(Write(row | {"state": state, "weight": len(history) + 1}))
    return history[-1]


def send_writes(owner: Node, batch: list[Write]) -> bool:
    try:
        status, _ = owner.send_request("POST", "/v1/transactions", {"changes": [write.row for write in batch]}, 20)
    except REQUEST_ERRORS:
        return False
    for write in batch if status == 200 else []:
        write.end = time.monotonic()
    counts["writes"] += status == 200
    return status == 200


def run_writer(owner: Node, generator: random.Random) -> None:
    while may_write.wait():
        with write_locks[owner.name]:
            states = ["running", "running", "running", "stopped", "draining"]
            row_ids = generator.sample(ROW_IDS, generator.choice([1, 1, 1, 2, 5]))
            if may_write.is_set():
                send_writes(
                    owner, [create_write(owner, it, generator.choice(states), generator.random()) for it in row_ids]
                )
        time.sleep(0.03)


def fetch_routes(node: Node, app: str) -> tuple[bool, dict[str, dict]] | None:
    status, body = node.send_request("GET", f"/v1/routes/{app}?limit=64&stale=true", timeout_s=2)
    answer = json.loads(body)
    return (not answer.get("stale"), {row["id"]: row for row in answer["routes"]}) if status == 200 else None


def run_reader(node: Node) -> None:
    """`min_weights` has the least weight that each row may still be routed with."""
    min_weights: dict[tuple[str, str], int] = defaultdict(int)
    shown_ids: dict[str, set[str]] = defaultdict(set)
    for owner in itertools.cycle(owners):
        time.sleep(0.03)
        start = time.monotonic()
        try:
            is_fresh, routes = fetch_routes(node, owner.name) or (False, {})
        except REQUEST_ERRORS:
            continue
        counts["fresh answers" if is_fresh else "other answers"] += 1
        # Without the steady row the whole owner is hidden, which shows no stop.
        if routes.pop("steady", None):
            for row_id in shown_ids[owner.name] - routes.keys():
                min_weights[owner.name, row_id] += 1
            shown_ids[owner.name] = set(routes)
        for row_id, route in routes.items():
            key, weight = (owner.name, row_id), route["weight"]
            row, label = writes[key][weight - 1].row, f"{start:.1f}: {node.name} routes {route}"
            if any(route[field] != row[field] for field in ("address", "metadata", "state")):
                problems.append(f"{label}, but the write was {row}")
            if weight < min_weights[key]:
                problems.append(f"{label}, expected a weight of at least {min_weights[key]}")
            min_weights[key] = weight
            stops = (write for write in writes[key][weight:] if write.row["state"] != "running")
            if is_fresh and any(stop.end < start - STOP_BOUND_S for stop in stops):
                problems.append(f"{label} over {STOP_BOUND_S} s after its stop")


def write_all_rows(owner: Node) -> None:
    batch = [create_write(owner, row_id, generator.choice(["running", "stopped"]), 0.5) for row_id in ROW_IDS]
    # Two transactions, since one that routes over 16 rows is bulk and suspends deltas.
    for part in (batch[:12], [*batch[12:], Write(make_upsert("steady", owner.name, address=encode_serial(2)))]):
        if not is_true_within(lambda part=part: send_writes(owner, part), 90):
            report_result(True, f"{owner.name} accepts no write")


def fill_table(node: Node, duration_s: float) -> None:
    """The last node writes more rows than the table of `node` has space for, and then deletes them."""
    source, row_ids = fleet.nodes[-1], [f"large-{index}" for index in range(6000)]
    if not is_true_within(source.is_ready, 90):
        report_result(True, f"{source.name} is not ready")
    fill_file_system(node.table_path.parent)
    for start in range(0, len(row_ids), 100):
        rows = [make_upsert(it, "large", metadata={"x": random.randbytes(450).hex()}) for it in row_ids[start:][:100]]
        source.commit_changes(rows)
    time.sleep(duration_s)
    counts["full tables"] += "space" in str(node.get_json("/v1/status")["warnings"])
    source.commit_changes([{"op": "delete", "id": row_id} for row_id in row_ids])
    release_file_system(node.table_path.parent)


def inject_fault(kind: str, node: Node, duration_s: float) -> None:
    if kind == "full":
        return fill_table(node, duration_s)
    if kind == "pause":
        node.pause()
    elif kind == "cut":
        fleet.cut_network([node])
    elif kind == "loss":
        fleet.drop_packets(fleet.nodes, fleet.nodes, "numgen random mod 100 < 20")
    elif kind == "drain":
        node.send_request("PUT", "/v1/drain")
    elif kind == "reboot":
        node.simulate_reboot()
    else:
        node.kill()
    time.sleep(duration_s)
    if kind == "pause":
        node.resume()
    elif kind == "drain":
        node.send_request("DELETE", "/v1/drain")
    elif kind in ("cut", "loss"):
        fleet.heal_network()
    elif isinstance(node, Follower):
        node.launch(generator.sample(upstreams, len(upstreams)))
    else:
        node.start()


def has_final_routes(node: Node, owner: Node) -> bool:
    rows = [writes[owner.name, row_id][-1].row for row_id in ROW_IDS]
    running = [row for row in rows if row["state"] == "running"]
    is_fresh, routes = fetch_routes(node, owner.name) or (False, {})
    return (
        is_fresh
        and {key: row["weight"] for key, row in routes.items()}
        == {"steady": 100} | {it["id"]: it["weight"] for it in running}
        and set(query_dns(node, f"all.{owner.name}")[2]) == {2, *(decode_serial(row["address"]) for row in running)}
    )


def check_final_routes() -> None:
    """Repeats only the writes without a reply, so that a lost change stays visible."""
    may_write.clear()
    for owner in owners:
        with write_locks[owner.name]:
            last_writes = [writes[owner.name, row_id][-1] for row_id in ROW_IDS]
            for write in (write for write in last_writes if write.end == math.inf):
                if not is_true_within(lambda owner=owner, write=write: send_writes(owner, [write]), 90):
                    report_result(True, f"{owner.name} accepts no write")
    for node, owner in itertools.product([*fleet.nodes, *followers], owners):
        if not is_true_within(lambda node=node, owner=owner: has_final_routes(node, owner), 120):
            report_result(True, f"{node.name} lacks the routes of {owner.name}: {node.get_json('/v1/status')}")


fleet = Fleet(5)
owners, upstreams, small_nodes = fleet.nodes[:2], fleet.nodes[1:], fleet.nodes[2:4]
for node in small_nodes:
    mount_table_file_system(node, "64m")
with fleet:
    for owner in owners:
        write_all_rows(owner)
        Thread(target=run_writer, args=(owner, random.Random(generator.random())), daemon=True).start()
    small_table_path = mount_tmpfs(fleet.directory / "small-follower", "64m") / "table"
    followers = [Follower(fleet, 0, upstreams, small_table_path), Follower(fleet, 1, upstreams[1:])]
    for node in [*fleet.nodes, *followers]:
        Thread(target=run_reader, args=(node,), daemon=True).start()
    for _ in range(episode_count):
        may_write.set()
        time.sleep(7)
        for _ in range(3):
            follower = generator.choice(followers)
            kind = generator.choice(["pause", "cut", "loss", "drain", "reboot", "kill", "kill", "full", "full"])
            is_true_within(follower.is_ready, 30)
            targets = [node for node in upstreams if follower.is_following(node)] * 4 + fleet.nodes
            # An owner's reboot would unroute its rows without a write.
            targets = [node for node in targets if kind != "reboot" or node not in owners]
            targets = [node for node in targets if kind != "full" or node in small_nodes]
            targets += followers[:1] * 2 * (kind == "full")
            node = generator.choice(owners if kind == "drain" else targets + followers * (kind in ("pause", "kill")))
            duration_s = generator.choice([0, 1, 3, 7, 16])
            print(f"{time.monotonic():.1f}: {kind} of {node.name} for {duration_s} s")
            if kind in ("drain", "full"):
                is_true_within(node.is_ready, 60)
            inject_fault(kind, node, duration_s)
            time.sleep(generator.choice([0, 2]))
        check_final_routes()
    metrics = b"".join(node.send_request("GET", "/metrics")[1] for node in fleet.nodes).splitlines()
    counts["deltas"] = sum(int(line.split()[-1]) for line in metrics if line.startswith(b"zroute_received_deltas"))
    if not counts["deltas"]:
        raise RuntimeError("no agent has received a delta")
    report_result(bool(problems), f"{dict(counts)}; {len(problems)} problems: {problems[:5]}")
