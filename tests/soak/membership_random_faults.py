"""Load, random membership faults and a checker. Usage: SEED DURATION_S NODE_COUNT REGION_COUNT [FAULT,FAULT...]

Every owner rewrites one row of the app "clock" with the current time, in small and bulk transactions, and every agent
is polled for that app. The record is checked after each fault for versions that go back (P2), routes that end between
servers that stayed connected (docs/guarantees.md, docs/protocol.md), fresh routes to dead or cut-off owners (P7), late
changes (P3), unequal digests (P8) and agents that exit. LIVE_TRANSPORTS is a comma-separated list from which each
agent's `live-transport` is drawn.
"""

import itertools
import json
import os
import random
import sys
import threading
import time
from collections import defaultdict

from delayed_network import DelayedNetwork
from harness import GOSSIP_PORT, REQUEST_ERRORS, Fleet, Node, make_upsert, report_result, run_nft
from inspection import is_hub
from polling import measure_wait

seed, duration_s, node_count, region_count = map(int, sys.argv[1:5])
generator = random.Random(seed)
REGIONS = ["nrt", "syd", "iad", "fra", "gru", "jnb", "sin", "lax"][:region_count]
RTTS_MS = {pair: generator.choice([10, 30, 80, 150, 220, 300]) for pair in itertools.combinations(REGIONS, 2)}
network = DelayedNetwork()
fleet = Fleet(node_count, REGIONS, [f"--retention={generator.choice(['8s', '72h'])}"])
network.set_region_rtts(fleet.nodes, RTTS_MS)
nodes, is_writing = fleet.nodes, True
for member in nodes:
    member.extra_arguments.append(
        "--live-transport=" + generator.choice(os.environ.get("LIVE_TRANSPORTS", "noise").split(","))
    )
samples: list[tuple[float, Node, dict[str, float] | None]] = []
acknowledgements: dict[str, list[tuple[float, float]]] = defaultdict(list)
findings: list[str] = []
free_octets = list(range(100, 250))


def write_rows(node: Node) -> None:
    while True:
        time.sleep(random.uniform(0.1, 0.6))
        now = time.monotonic()
        changes = [make_upsert("clock", "clock", metadata={"time": str(now)})]
        changes += [
            make_upsert(f"bulk-{index}", "bulk", metadata={"value": random.randbytes(60).hex()})
            for index in range(random.choices([0, 30, 700], [90, 9, 1])[0])
        ]
        try:
            if is_writing and node.send_request("POST", "/v1/transactions", {"changes": changes}, 60)[0] == 200:
                acknowledgements[node.name].append((now, time.monotonic()))
        except REQUEST_ERRORS:
            pass


def poll_routes(node: Node) -> None:
    latest: dict[str, float] = {}
    while True:
        time.sleep(0.15)
        sent_at = time.monotonic()
        try:
            status, body = node.send_request("GET", "/v1/routes/clock?limit=64", timeout_s=60)
        except REQUEST_ERRORS:
            continue
        routes = (
            {route["node"]: float(route["metadata"]["time"]) for route in json.loads(body)["routes"]}
            if status == 200
            else None
        )
        samples.append((sent_at, node, routes))
        for owner, value in (routes or {}).items():
            if value < latest.get(owner, 0):
                findings.append(f"P2: {node.name} shows {owner} {latest[owner] - value:.1f} s back")
                print(findings[-1])
            latest[owner] = value


def drop_pairs(pairs: set[tuple[Node, Node]]) -> None:
    elements = ", ".join(f"{source.ip} . {destination.ip}" for source, destination in pairs)
    chain = generator.choice(["input", "input", "output"])
    if pairs:
        run_nft(
            "add chain ip faults output { type filter hook output priority 0; }\n"
            f"add rule ip faults {chain} ip saddr . ip daddr {{ {elements} }} udp dport {GOSSIP_PORT} drop"
        )


def find_components(running: list[Node], dropped: set[tuple[Node, Node]]) -> dict[Node, int]:
    components = {node: index for index, node in enumerate(running)}
    for _, (left, right) in itertools.product(running, itertools.combinations(running, 2)):
        if (left, right) not in dropped and (right, left) not in dropped:
            components[left] = components[right] = min(components[left], components[right])
    return components


def choose_targets() -> list[Node]:
    region = generator.choice(nodes).region
    members = [node for node in nodes if node.region == region]
    return generator.choice(
        [
            [generator.choice(nodes)],
            members,
            list(filter(is_hub, members)),
            generator.sample(nodes, generator.randint(1, max(1, node_count // 2))),
        ]
    )


def run_fault(fault: str) -> tuple[str, list[Node], set[tuple[Node, Node]], float]:
    """Return a description, the nodes that were down, the dropped pairs, and when the fault ended."""
    targets, seconds = choose_targets(), generator.choice([1, 3, 3.8, 4.7, 5.5, 6.5, 8, 12, 18, 26])
    others = [node for node in nodes if node not in targets]
    dropped: set[tuple[Node, Node]] = set()
    down: list[Node] = []
    if fault in ("cut", "flap", "remove-live"):
        outgoing, incoming = set(itertools.product(targets, others)), set(itertools.product(others, targets))
        dropped = generator.choice([outgoing, incoming, outgoing | incoming])
    elif fault == "pairs":
        share, seconds = generator.choice([0.1, 0.25, 0.4, 0.5]), 25
        dropped = {pair for pair in itertools.permutations(nodes, 2) if generator.random() < share}
    elif fault == "region-pairs":
        cut_pairs, seconds = [pair for pair in itertools.permutations(REGIONS, 2) if generator.random() < 0.35], 25
        dropped = {pair for pair in itertools.permutations(nodes, 2) if (pair[0].region, pair[1].region) in cut_pairs}
    elif fault == "loss":
        fleet.drop_packets(nodes, nodes, "numgen random mod 100 < 20")
        seconds = 40
    else:
        down = targets
    for node in down:
        node.pause() if fault == "pause" else node.simulate_reboot() if fault == "reboot" else node.kill(
            generator.choice([9, 15])
        )
    if fault == "flap":
        for _ in range(6):
            drop_pairs(dropped)
            time.sleep(generator.uniform(0.5, 6))
            fleet.heal_network()
            time.sleep(generator.uniform(0.1, 2))
    else:
        drop_pairs(dropped)
        time.sleep(seconds)
    if fault.startswith("remove") and others:
        for node in targets:
            generator.choice(others).run_cli("member", "remove", node.name)
    ended_at = time.monotonic()
    fleet.heal_network()
    if fault == "address":
        movable = [node for node in down if node not in nodes[:3]]
        addresses = [node.ip for node in movable] + [f"127.1.0.{free_octets.pop()}"]
        for node, address in zip(movable, addresses[1:]):
            node.ip = address
    elif fault == "region":
        for node in down:
            node.region = generator.choice(REGIONS)
    network.set_region_rtts(nodes, RTTS_MS)
    for node in down:
        node.resume() if fault == "pause" else node.start()
    return f"{fault} {seconds} s {[node.name for node in targets]} {len(dropped)} pairs", down, dropped, ended_at


def check_samples(
    fault: str, started_at: float, ended_at: float, down: list[Node], dropped: set[tuple[Node, Node]]
) -> list[str]:
    components = find_components([node for node in nodes if node not in down], dropped)
    is_tolerated = ended_at - started_at < (4 if fault == "pause" else 3.3) and fault in ("pause", "restart", "address")
    violations: dict[str, list[tuple[float, str]]] = defaultdict(list)
    for (sent_at, observer, routes), owner in itertools.product(list(samples), nodes):
        is_connected = observer in components and components[observer] == components.get(owner)
        entry = (sent_at - started_at, f"{observer.name}<{owner.name}")
        if owner.name not in (routes or {}):
            if is_connected or is_tolerated:
                violations["route ended"].append(entry)
            elif sent_at > ended_at + 15:
                violations["late return"].append(entry)
        elif not is_connected and fault != "flap" and started_at + 15 < sent_at < ended_at:
            violations["P7"].append(entry)
        else:
            missed_at = next(
                (end for start, end in acknowledgements[owner.name][-200:] if start > routes[owner.name]), sent_at
            )
            if sent_at - max(missed_at, ended_at + 5) > 2 or (is_connected and sent_at - missed_at > 10):
                violations["late change"].append(entry)
    return [
        f"{kind}: {len(entries)} samples at {min(entries)[0]:.1f} to {max(entries)[0]:.1f} s, {sorted({pair for _, pair in entries})[:12]}"
        for kind, entries in violations.items()
    ]


def is_fully_routed() -> bool:
    return all(len(node.get_route_ids("clock") or []) == node_count for node in nodes)


FAULTS = (
    sys.argv[5].split(",")
    if len(sys.argv) > 5
    else [
        "cut",
        "flap",
        "loss",
        "pairs",
        "region-pairs",
        "pause",
        "restart",
        "reboot",
        "address",
        "region",
        "remove",
        "remove-live",
    ]
)
with fleet:
    print(fleet.extra_arguments, RTTS_MS)
    for target, member in itertools.product((write_rows, poll_routes), nodes):
        threading.Thread(target=target, args=(member,), daemon=True).start()
    time.sleep(8)
    deadline, fault_count = time.monotonic() + duration_s, 0
    while time.monotonic() < deadline:
        samples.clear()
        name, start_time, clock_time = generator.choice(FAULTS), time.monotonic(), time.strftime("%X")
        description, down_nodes, dropped_pairs, end_time = run_fault(name)
        routed_s = measure_wait(is_fully_routed, 60)
        time.sleep(8)
        is_writing = False
        equal_s = measure_wait(lambda: len({node.get_json("/v1/status")["digest"] for node in nodes}) == 1, 60)
        is_writing, fault_count = True, fault_count + 1
        results = check_samples(name, start_time, end_time, down_nodes, dropped_pairs)
        results += ["no convergence"] if routed_s is None or equal_s is None else []
        for member in nodes:
            if not member.is_running():
                results.append(f"{member.name} exited: {member.log_path.read_text()[-600:]}")
                member.start()
                time.sleep(5)
        print(
            clock_time,
            description,
            f"routed {routed_s and round(routed_s, 1)} equal {equal_s and round(equal_s, 1)}",
            *(f"\n    ! {result}" for result in results),
        )
        findings += results
    report_result(bool(findings), f"{len(findings)} findings in {fault_count} faults")
