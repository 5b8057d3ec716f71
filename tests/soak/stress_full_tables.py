"""Load script and checker: small writes of mixed sizes while table file systems are full, with kills.

Usage: stress_full_tables.py SEED SECONDS
No agent may end by itself, and all digests must be equal once the file systems have space again.
"""

import collections
import os
import random
import sys
import threading
import time

from disks import mount_table_file_system
from harness import Fleet, make_upsert, report_result
from workloads import send_changes

seed, duration_s = int(sys.argv[1]), float(sys.argv[2])
fleet, statuses, exits = (
    Fleet(6, extra_arguments=["--max-changes-per-second", "1000000"]),
    collections.Counter(),
    collections.Counter(),
)
for node in fleet.nodes:
    mount_table_file_system(node, "64m")


def set_free_bytes(node, free_bytes):
    with open(node.table_path.with_name("filler"), "ab") as file:
        statistics = os.statvfs(node.table_path.parent)
        size = max(1, file.tell() + statistics.f_bavail * statistics.f_frsize - free_bytes)
        file.truncate(size)
        try:
            os.posix_fallocate(file.fileno(), 0, size)
        except OSError:
            pass


def write_rows(node, rng):
    while time.monotonic() < deadline:
        sizes, app_count = (
            rng.choice([[0], [0, 20], [1000], [0, 100, 1000], [8, 16, 24], [300]]),
            rng.choice([1, 3, 100, 100000]),
        )
        delete_share, variant_count = rng.choice([0, 0.1, 0.5, 0.95]), rng.choice([1, 50, 10**9])
        for _ in range(40):
            changes = [
                {"op": "delete", "id": f"i{index}"}
                if rng.random() < delete_share
                else make_upsert(
                    f"i{index}",
                    f"a{rng.randrange(app_count)}",
                    rng.choice(["running"] * 3 + ["stopped"]),
                    metadata={"k": str(rng.randrange(variant_count)).ljust(size, ".")}
                    if (size := rng.choice(sizes))
                    else {},
                )
                for index in rng.sample(range(8000), rng.choice([1, 5, 16, 16, 16, 100, 100, 1100]))
            ]
            statuses[send_changes(node, changes, 0.5)[0]] += 1
            time.sleep(0.01)


with fleet:
    rng, deadline = random.Random(seed), time.monotonic() + duration_s
    threads = [
        threading.Thread(target=write_rows, args=(node, random.Random(rng.random()))) for node in fleet.nodes[:3]
    ]
    for node in fleet.nodes[2:]:
        set_free_bytes(node, 1 << 19)
    for thread in threads:
        thread.start()
    while time.monotonic() < deadline:
        time.sleep(1)
        node = rng.choice(fleet.nodes[2:])
        set_free_bytes(node, rng.choice([0, 0, 0, 1 << 18, 1 << 19]))
        if rng.random() < 0.15:
            node.kill()
            if rng.random() < 0.4:
                node.table_path.unlink(missing_ok=True)
                set_free_bytes(node, rng.choice([1, 2, 4, 6]) << 20)
            node.start()
        for node in fleet.nodes:
            if not node.is_running():
                exits[node.process.returncode, node.log_path.read_text().splitlines()[-1][:60]] += 1
                set_free_bytes(node, 2 << 20)
                node.start()
    for node in fleet.nodes[2:]:
        node.table_path.with_name("filler").unlink()
    for thread in threads:
        thread.join()
    for node in fleet.nodes:
        node.is_running() or node.start()
    panics = [
        line[:300]
        for node in fleet.nodes
        for line in node.log_path.read_text().splitlines()
        if any(word in line for word in ("panic", "not reserved", "mismatch", "reopened", "malformed"))
    ]
    try:
        fleet.wait_for_equal_digests(120)
        fleet.wait_for_all(lambda node: node.get_route_ids("absent") == [], 60)
        listings = [node.get_rows() for node in fleet.nodes]
        apps = [f"a{index}" for index in range(3, 100)]
        routes = [
            [
                sorted(
                    (route["node"], route["id"]) for route in node.get_json(f"/v1/routes/{app}?limit=1000")["routes"]
                )
                for app in apps
            ]
            for node in fleet.nodes
        ]
        is_equal = all(listing == listings[0] for listing in listings) and all(
            answers == routes[0] for answers in routes
        )
    except TimeoutError:
        is_equal = False
        print(
            [
                (node.get_json("/v1/status")["row_count"], node.get_json("/v1/status")["warnings"])
                for node in fleet.nodes
            ]
        )
    deferral_count = sum(
        entry["count"] for node in fleet.nodes for entry in next(iter(node.get_json("/v1/quarantine").values()))
    )
    report_result(
        bool(panics) or not is_equal,
        f"equal: {is_equal}; {dict(statuses)}; {deferral_count} rejections; exits {dict(exits)}; {panics[:6]}",
    )
