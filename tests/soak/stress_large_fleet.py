"""Load script and checker: a fleet with a large region goes through bulk writes, a cut, a heal and mass restarts.

Usage: stress_large_fleet.py NODE_COUNT
Clients write all the time. Observers must never list a lower version or route a stopped instance, and after each phase
all digests must be equal. At the end every acknowledged write must be on sampled nodes.
"""

import collections
import concurrent.futures
import random
import sys
import threading
import time
from pathlib import Path

from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from inspection import get_private_memory_mib, list_peer_rejections
from workloads import send_changes

fleet = Fleet(int(sys.argv[1]), ["syd", "iad", "fra"] + ["nrt"] * 7)
large_region = [node for node in fleet.nodes if node.region == "nrt"]
acknowledged, problems, counts, is_writing, is_done = {}, [], collections.Counter(), threading.Event(), False


def write_rows(nodes, rng):
    running_ids = collections.defaultdict(list)
    while is_writing.wait() and not is_done:
        node = rng.choice(nodes)
        ids = running_ids[node.name]
        instance_id, state = (ids.pop(0), "stopped") if len(ids) > 1 else (f"c{rng.getrandbits(48):x}", "running")
        acknowledged.pop((node.name, instance_id), None)
        status, _ = send_changes(node, [make_upsert(instance_id, "churn", state)], 5)
        counts[status] += 1
        if status == 200:
            acknowledged[node.name, instance_id] = state
            ids += [instance_id] * (state == "running")
        time.sleep(0.03)


def observe_routes(node):
    versions, stopped_keys = {}, set()
    while not is_done:
        try:
            for key, row in (node.get_rows("app=churn") or {}).items():
                if row["version"] < versions.get(key, 0):
                    problems.append(f"{node.name}: the version of {key} went backward")
                versions[key] = row["version"]
                stopped_keys.update([key] * (row["state"] == "stopped"))
            for route in node.get_json("/v1/routes/churn?stale=true&limit=1000").get("routes", []):
                counts["routes"] += 1
                if (route["node"], route["id"]) in stopped_keys:
                    problems.append(f"{node.name} routes to the stopped {route['id']}")
        except (*REQUEST_ERRORS, ValueError):
            pass
        time.sleep(1)


def write_in_bulk(weight):
    def write_node(node):
        return send_changes(
            node,
            [
                make_upsert(f"vm-{index}", f"app-{index % 700}", weight=weight, metadata={"release": f"r{weight}"})
                for index in range(1500)
            ],
        )[0]

    with concurrent.futures.ThreadPoolExecutor(50) as pool:
        print("bulk statuses", collections.Counter(pool.map(write_node, fleet.get_running_nodes())))


def check_convergence(phase):
    start_time = time.monotonic()
    try:
        for node in fleet.nodes:
            wait_until(
                lambda: (
                    node.get_route_ids("absent") == []
                    and len(node.get_json("/v1/routes/canary?limit=1000").get("routes", [])) == len(fleet.nodes)
                ),
                max(1, start_time + 120 - time.monotonic()),
                f"{node.name} routes to all owners",
            )
        is_writing.clear()
        time.sleep(1)
        fleet.wait_for_equal_digests(120)
    except TimeoutError as error:
        problems.append(f"{phase}: {error}")
    print(
        f"{phase}: converged in {time.monotonic() - start_time:.1f} s, load {Path('/proc/loadavg').read_text()[:6]}, "
        f"largest private memory {max(map(get_private_memory_mib, fleet.nodes))} MiB, {problems[:3]}"
    )
    is_writing.set()


with fleet:
    for node in fleet.nodes:
        node.commit_changes([make_upsert("canary", "canary")])
    for index in range(3):
        threading.Thread(target=write_rows, args=(fleet.nodes[index::3], random.Random(index)), daemon=True).start()
    for node in fleet.nodes[1:5]:
        threading.Thread(target=observe_routes, args=(node,), daemon=True).start()
    is_writing.set()
    write_in_bulk(1)
    check_convergence("bulk")
    fleet.cut_network(large_region)
    write_in_bulk(2)
    time.sleep(25)
    fleet.heal_network()
    check_convergence("heal")
    for phase, nodes, deletes_tables in [
        ("region restart", large_region, False),
        ("fleet restart without tables", fleet.nodes, True),
    ]:
        for node in nodes:
            node.kill()
            if deletes_tables:
                node.table_path.unlink()
        if not deletes_tables:
            write_in_bulk(3)
        for node in nodes:
            node.start()
        check_convergence(phase)
    is_done = True
    time.sleep(3)
    for node in fleet.nodes[::20]:
        rows = node.get_rows("app=churn")
        problems += [
            f"{node.name} lacks {key}" for key, state in acknowledged.items() if rows.get(key, {}).get("state") != state
        ]
    print("rejections", collections.Counter(entry[1:] for node in fleet.nodes for entry in list_peer_rejections(node)))
    problems += [
        line
        for node in fleet.nodes
        for line in node.log_path.read_text().splitlines()
        if "panic" in line or "ERROR" in line
    ]
    report_result(bool(problems), f"{dict(counts)}, {len(problems)} problems: {problems[:5]}")
