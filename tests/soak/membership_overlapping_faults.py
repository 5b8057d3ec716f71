"""Overlapping faults and operator commands. Usage: SEED ROUND_COUNT NODE_COUNT REGION_COUNT RETENTION

Each round applies random operations for 35 s, ends all faults and mutes, and compares every agent's routes with the
acknowledged writes and drains. Instance ids are never restarted, so a route to one that an agent has listed as stopped
breaks P6. No disk is lost.
"""

import itertools
import json
import random
import sys
import threading
import time

from delayed_network import DelayedNetwork
from harness import REQUEST_ERRORS, Fleet, Node, make_upsert, report_result
from polling import measure_wait

seed, round_count, node_count, region_count = map(int, sys.argv[1:5])
generator = random.Random(seed)
REGIONS = ["nrt", "syd", "iad", "fra", "gru", "jnb", "sin", "lax"]
RTTS_MS = {pair: generator.choice([10, 30, 80, 150, 220, 300]) for pair in itertools.combinations(REGIONS, 2)}
network, fleet = DelayedNetwork(), Fleet(node_count, REGIONS[:region_count], [f"--retention={sys.argv[5]}"])
nodes = fleet.nodes
network.set_region_rtts(nodes, RTTS_MS)
running_ids: dict[Node, set[str]] = {node: set() for node in nodes}
paused: set[Node] = set()
drained: set[Node] = set()
mutes: set[tuple[Node, Node]] = set()
findings: list[str] = []
id_counter = itertools.count()


def record_finding(message: str) -> None:
    findings.append(message)
    print(time.strftime("%X"), "!", message)


def poll_rows(node: Node) -> None:
    versions: dict[tuple[str, str], int] = {}
    stopped: set[tuple[str, str]] = set()
    while True:
        time.sleep(0.25)
        try:
            rows = node.get_rows("app=web") or {}
        except REQUEST_ERRORS:
            continue
        for key, row in rows.items():
            if row["version"] < versions.get(key, 0) or (row["routable"] and key in stopped):
                record_finding(f"P2 or P6: {node.name} lists {row}")
            versions[key] = row["version"]
            if row["state"] == "stopped":
                stopped.add(key)


def is_accepted(node: Node, method: str, path: str, body: object = None) -> bool:
    try:
        return node.get_json("/v1/status")["ready"] and node.send_request(method, path, body)[0] < 300
    except REQUEST_ERRORS:
        return False


def write_rows(node: Node) -> None:
    new_id, stopped_ids = f"web-{next(id_counter)}", sorted(running_ids[node])[1:2]
    changes = [make_upsert(new_id, "web"), *(make_upsert(instance_id, "web", "stopped") for instance_id in stopped_ids)]
    changes += [
        make_upsert(f"bulk-{index}", "bulk", metadata={"value": generator.randbytes(60).hex()})
        for index in range(generator.choices([0, 30, 2000], [80, 15, 5])[0])
    ]
    if is_accepted(node, "POST", "/v1/transactions", {"changes": changes}):
        running_ids[node] = (running_ids[node] | {new_id}) - set(stopped_ids)


def apply_operation(node: Node) -> str:
    other = generator.choice([peer for peer in nodes if peer is not node])
    if node in paused:
        paused.remove(node)
        node.resume()
        return "resume"
    if not node.process:
        if generator.random() < 0.2:
            node.region = generator.choice(REGIONS[: region_count + 1])
            network.set_region_rtts(nodes, RTTS_MS)
        node.start()
        return f"start in {node.region}"
    write_rows(node)
    operation = generator.choice(
        ["kill", "reboot", "pause", "cut", "one-way", "heal", "drain", "mute", "remove"] + ["write"] * 6
    )
    if operation == "kill":
        node.kill()
    elif operation == "reboot":
        node.simulate_reboot()
        running_ids[node] = set()
    elif operation == "pause":
        paused.add(node)
        node.pause()
    elif operation == "cut":
        side = generator.choice([[node], [peer for peer in nodes if peer.region == node.region and peer is not other]])
        fleet.cut_network(side)
    elif operation == "one-way":
        fleet.drop_packets(generator.sample(nodes, node_count // 2), generator.sample(nodes, node_count // 2))
    elif operation == "heal":
        fleet.heal_network()
    elif operation == "drain" and is_accepted(node, "DELETE" if node in drained else "PUT", "/v1/drain"):
        drained.symmetric_difference_update({node})
    elif operation == "mute":
        mutes.add((node, other))
        node.run_cli("mute", other.name)
    elif operation == "remove":
        for peer in generator.sample(nodes, min(4, node_count)):
            node.run_cli("member", "remove", peer.name)
    return operation


def list_differences() -> dict[str, object]:
    expected = set().union(*(ids for node, ids in running_ids.items() if node not in drained))
    answers = {node.name: node.get_route_ids("web") if node.get_route_ids("absent") == [] else None for node in nodes}
    differences = {name: "stale" if ids is None else expected ^ set(ids) for name, ids in answers.items()}
    digests = {node.get_json("/v1/status")["digest"] for node in nodes}
    return {name: value for name, value in {**differences, "digests differ": len(digests) > 1}.items() if value}


with fleet:
    for member in nodes:
        threading.Thread(target=poll_rows, args=(member,), daemon=True).start()
    operation_count = 0
    for round_index in range(round_count):
        deadline, operations = time.monotonic() + 35, []
        while time.monotonic() < deadline:
            member = generator.choice(nodes)
            if member.process and not member.is_running():
                record_finding(f"{member.name} exited: {member.log_path.read_text()[-800:]}")
                member.process = None
            operations.append((time.strftime("%X"), member.name, apply_operation(member)))
            time.sleep(generator.expovariate(node_count / 5))
        (fleet.directory / f"round-{round_index}.json").write_text(json.dumps(operations))
        operation_count += len(operations)
        fleet.heal_network()
        for member in nodes:
            if member.process and not member.is_running():
                record_finding(f"{member.name} exited: {member.log_path.read_text()[-800:]}")
                member.process = None
            if member in paused or not member.process:
                apply_operation(member)
        time.sleep(1)
        while mutes:
            member, owner = mutes.pop()
            measure_wait(lambda: member.run_cli("unmute", owner.name).returncode == 0, 15)
        elapsed_s = measure_wait(lambda: not list_differences(), 125)
        print(time.strftime("%X"), f"round {round_index}: {len(operations)} operations, converged after {elapsed_s} s")
        if elapsed_s is None:
            record_finding(f"P8: {list_differences()}")
    report_result(bool(findings), f"{len(findings)} findings in {operation_count} operations")
