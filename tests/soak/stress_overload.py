"""Load script and checker for overload by correct owners. It prints failed lookups, rejections and memory.

Usage: stress_overload.py churn|compressible|incompressible|sequential|stops|descriptors|leases
"""

import collections
import concurrent.futures
import json
import os
import subprocess
import sys
import time

from harness import Fleet, make_upsert, report_result, run_nft
from inspection import get_private_memory_mib, list_peer_rejections
from workloads import RouteSampler, send_changes, write_canaries


def run_in_parallel(function, arguments):
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        return list(pool.map(function, arguments))


def post_body(node, body):
    return node.send_request("POST", "/v1/transactions", body, 120)[0]


def run_churn():
    upserts = json.dumps(
        {
            "changes": [
                make_upsert(
                    f"@-{index}",
                    f"app-@-{index // 4}",
                    metadata={"k": "@" + "x" * (index // 4 % 200)},
                    ttl_seconds=3600,
                )
                for index in range(900)
            ]
        }
    )
    deletes = json.dumps({"changes": [{"op": "delete", "id": f"@-{index}"} for index in range(900)]})
    for period in range(6):

        def write_node(node):
            for index in range(period * 1500, (period + 1) * 1500):
                assert (
                    post_body(node, upserts.replace("@", f"g{index}"))
                    == post_body(node, deletes.replace("@", f"g{index - 20}"))
                    == 200
                )

        run_in_parallel(write_node, fleet.nodes[:2])
        print(
            [
                (
                    get_private_memory_mib(node),
                    node.table_path.stat().st_size >> 20,
                    (node.data_directory / "rows.log").stat().st_size >> 20,
                )
                for node in fleet.nodes
            ]
        )


def make_large_body(make_text, prefix="vm"):
    return json.dumps(
        {
            "changes": [
                make_upsert(f"{prefix}-{index}", f"app-{index % 999}", metadata={"k": make_text()})
                for index in range(50_000)
            ]
        }
    )


def run_large_writes(make_text):
    for _ in range(2):
        body = make_large_body(make_text())
        print(run_in_parallel(lambda node: post_body(node, body), fleet.nodes), fleet.wait_for_equal_digests(180))


def run_sequential():
    for letter in "abc":
        bodies = [make_large_body(lambda: letter * 1000, prefix) for prefix in "vwxy"]
        print([post_body(fleet.nodes[0], body) for body in bodies], fleet.wait_for_equal_digests(180))


def run_stops():
    rows = [make_upsert(f"vm-{index}", "web", metadata={"k": os.urandom(500).hex()}) for index in range(40_000)]
    fleet.nodes[0].commit_changes(rows)
    fleet.wait_for_equal_digests(60)
    bodies = [
        json.dumps({"changes": [{**row, "state": "stopped"} for row in rows[start : start + 10]]})
        for start in range(0, len(rows), 10)
    ]
    start_time = time.monotonic()
    print(
        set(run_in_parallel(lambda body: post_body(fleet.nodes[0], body), bodies)),
        time.monotonic() - start_time,
        fleet.wait_for_equal_digests(120),
    )


def run_descriptors():
    owner = fleet.nodes[0]
    subprocess.run(["prlimit", "--pid", str(owner.process.pid), "--nofile=1024:1024"], check=True)
    run_nft("add rule ip faults input ip daddr 127.0.0.2 drop")
    owner.commit_changes(
        [make_upsert(f"vm-{index}", "web", check={"type": "tcp", "interval_seconds": 20}) for index in range(5000)]
    )
    results, deadline = [], time.monotonic() + 45
    while (start_time := time.monotonic()) < deadline:
        status = send_changes(
            owner, [make_upsert(f"x{index}", "x", metadata={"k": os.urandom(500).hex()}) for index in range(300)]
        )[0]
        results.append((status, round(time.monotonic() - start_time)))
        time.sleep(0.2)
    print(collections.Counter(results))


def run_leases():
    body = json.dumps(
        {"changes": [make_upsert(f"vm-{index}", f"app-{index}", ttl_seconds=1) for index in range(249_000)]}
    )
    for _ in range(3):
        print(run_in_parallel(lambda node: post_body(node, body), fleet.nodes[:2]))
        print(
            fleet.wait_for_all(
                lambda node: all(node.get_route_ids(f"app-{index}") == [] for index in (0, 99999, 248999)), 60
            ),
            fleet.wait_for_equal_digests(60),
        )


SCENARIOS = {
    "churn": run_churn,
    "stops": run_stops,
    "descriptors": run_descriptors,
    "leases": run_leases,
    "sequential": run_sequential,
    "compressible": lambda: run_large_writes(lambda: os.urandom(500).hex().__str__),
    "incompressible": lambda: run_large_writes(lambda: lambda: os.urandom(500).hex()),
}
with Fleet(
    8 if "compressible" in sys.argv[1] else 4, extra_arguments=["--max-changes-per-second", "10000000"]
) as fleet:
    write_canaries(fleet)
    sampler = RouteSampler(fleet.nodes[1:4], ["canary-n0"], 0.05)
    SCENARIOS[sys.argv[1]]()
    fleet.wait_for_equal_digests(120)
    failures = sampler.stop_sampling()
    print(
        collections.Counter(entry[1:] for node in fleet.nodes for entry in list_peer_rejections(node)),
        list(map(get_private_memory_mib, fleet.nodes)),
    )
    report_result(bool(failures), f"failed lookups (count, seconds): {failures}")
