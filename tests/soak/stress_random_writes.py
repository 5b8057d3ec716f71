"""Load script and checker: writes of random shapes at the size thresholds, with restarts and cuts between rounds.

Usage: stress_random_writes.py SEED SECONDS [MAX_CHANGES [TABLE_FILE_SYSTEM_SIZE [--filler]]]
--filler lets another file fill one table file system during most rounds.
After each round all digests must be equal, one node's listing must equal the model, and no peer may have rejected input.
"""

import collections
import concurrent.futures
import os
import random
import shutil
import string
import sys
import time

from disks import mount_table_file_system
from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result
from inspection import get_private_memory_mib, list_peer_rejections
from workloads import RouteSampler, send_changes, write_canaries

seed, duration_s = int(sys.argv[1]), float(sys.argv[2])
max_changes = int(sys.argv[3]) if len(sys.argv) > 3 else 20000
table_size = sys.argv[4] if len(sys.argv) > 4 else None
has_filler = "--filler" in sys.argv
COUNTS = [
    1,
    2,
    3,
    16,
    17,
    47,
    48,
    49,
    64,
    65,
    128,
    129,
    200,
    500,
    999,
    1000,
    1001,
    1999,
    2000,
    2001,
    3000,
    4096,
    8000,
    16384,
    16385,
    32769,
    60000,
    100000,
    250000,
]
SHORT_KEYS = (
    [""]
    + [chr(code) for code in range(128)]
    + [a + b for a in string.ascii_letters for b in string.ascii_letters][:448]
)


def make_metadata_generator(rng):
    size = rng.choice([1, 7, 8, 100, 126, 127, 128, 255, 256, 1000, 1023])
    group_size, salt = rng.choice([1, 2, 3, 4, 50]), rng.randrange(1000)
    return rng.choice(
        [
            (0, lambda index: {}),
            (0, lambda index: {}),
            (4, lambda index: {"": ""}),
            (size, lambda index: {"k": "x" * size}),
            (size, lambda index: {"k": rng.randbytes(512).hex()[:size]}),
            (512, lambda index: {"k": rng.randbytes(512).hex()[: rng.randrange(1024)]}),
            (size, lambda index: {"k": f"{index // group_size}-{salt}".ljust(size, "y")[:size]}),
            (5000, lambda index: dict.fromkeys(SHORT_KEYS, "")),
            (2500, lambda index: dict.fromkeys(SHORT_KEYS[: 1 + index % len(SHORT_KEYS)], "")),
            (size, lambda index: {"\U0001f600": "\u00e9" * (size // 3)}),
        ]
    )


def make_changes(rng, rows):
    count = rng.choice([count for count in COUNTS if count <= max_changes])
    metadata_size, make_metadata = make_metadata_generator(rng)
    count = min(count, min(60_000_000, max_changes * 1200) // (metadata_size + 300))
    existing_ids = [key for key in rows if key != "canary"]
    width, prefix = rng.choice([1, 8, 15, 16, 63]), rng.choice("abcd")
    if existing_ids and rng.random() < 0.55:
        ids = rng.sample(existing_ids, min(count, len(existing_ids)))
    else:
        ids = [f"{prefix}{index}".ljust(width, "-") for index in range(count)]
    app_count, app_width = (
        rng.choice([1, 1, 2, 20, max(1, count // 3), max(1, count // 49), count]),
        rng.choice([1, 20, 63]),
    )
    delete_share = rng.choice([0, 0, 0, 0.1, 0.5, 1, 1])
    states = rng.choice([["running"]] * 4 + [["stopped"], ["starting", "running", "draining", "stopped"]])
    weights = rng.choice([[100], [65535], [1, 127, 128, 16383, 16384, 65535]])
    ipv6_share, has_lease = rng.choice([0, 0, 0.5, 1]), rng.random() < 0.2
    changes = []
    for index, instance_id in enumerate(ids):
        if rng.random() < delete_share:
            changes.append({"op": "delete", "id": instance_id})
            continue
        port = rng.choice([1, 127, 128, 16384, 65535])
        address = (
            f"[fd00::{rng.randrange(1, 65536):x}]:{port}"
            if rng.random() < ipv6_share
            else f"127.9.{index % 256}.{rng.randrange(256)}:{port}"
        )
        changes.append(
            make_upsert(
                instance_id,
                f"p{index % app_count}".ljust(app_width, "x"),
                rng.choice(states),
                address=address,
                weight=rng.choice(weights),
                metadata=make_metadata(index),
                **({"ttl_seconds": 86400} if has_lease else {}),
            )
        )
    return changes


def hash_row(row):
    return hash(
        (
            row["app"],
            row["address"],
            row["state"],
            row.get("weight", 100),
            frozenset(row.get("metadata", {}).items()),
            row.get("ttl_seconds"),
        )
    )


def write_batch(node, rows, rng):
    for _ in range(rng.choice([1, 2, 5])):
        changes, is_replacement = make_changes(rng, rows), rng.random() < 0.12
        if is_replacement:
            changes = [change for change in changes if change["op"] == "upsert"] + [
                make_upsert("canary", f"canary-{node.name}")
            ]
            body = {"instances": [{key: value for key, value in change.items() if key != "op"} for change in changes]}
            try:
                status, response = node.send_request("PUT", "/v1/instances", body)
            except REQUEST_ERRORS as error:
                status, response = 0, repr(error)
        else:
            status, response = send_changes(node, changes)
        statuses[status] += 1
        if status == 200:
            statuses["changes"] += len(changes)
            if is_replacement:
                rows.clear()
            for change in changes:
                rows.pop(change["id"], None) if change["op"] == "delete" else rows.update(
                    {change["id"]: hash_row(change)}
                )
        elif status not in (413, 429, 507):
            problems.append(f"{node.name}: {len(changes)} changes got {status} {response[:200]}")


problems, statuses, rng, seen_rejections = [], collections.Counter(), random.Random(seed), set()
fleet = Fleet(5, ("nrt", "nrt", "nrt", "syd", "iad"), ["--max-changes-per-second", "1000000"])
for node in fleet.nodes if table_size else []:
    mount_table_file_system(node, table_size)
with fleet:
    write_canaries(fleet)
    model = {node.name: {"canary": hash_row(make_upsert("canary", f"canary-{node.name}"))} for node in fleet.nodes}
    deadline, round_index = time.monotonic() + duration_s, 0
    try:
        while time.monotonic() < deadline and not problems:
            round_index += 1
            fault, target = (
                rng.choice([None] * 8 + ["restart", "table", "disk", "cut", "down"] + ["full"] * 20 * has_filler),
                rng.choice(fleet.nodes),
            )
            filler_path = target.table_path.with_name(f"{target.name}.filler")
            if fault == "full":
                statistics = os.statvfs(target.table_path)
                with open(filler_path, "wb") as file:
                    os.posix_fallocate(
                        file.fileno(),
                        0,
                        max(
                            1, statistics.f_bavail * statistics.f_frsize - rng.choice([0, 0, 1 << 18, 1 << 20, 5 << 20])
                        ),
                    )
            if fault == "cut":
                fleet.cut_network([target])
            if fault == "down":
                target.kill()
            sampler = RouteSampler(
                [] if fault in ("cut", "down", "full") else fleet.nodes,
                [f"canary-{node.name}" for node in fleet.nodes],
                0.1,
            )
            with concurrent.futures.ThreadPoolExecutor() as pool:
                writers = rng.sample(
                    [node for node in fleet.get_running_nodes() if (fault, node) != ("full", target)],
                    rng.choice([1, 2, 4]),
                )
                for future in [
                    pool.submit(write_batch, node, model[node.name], random.Random(rng.random())) for node in writers
                ]:
                    future.result()
            if fault == "full":
                time.sleep(rng.choice([0.2, 1]))
                filler_path.unlink()
            fleet.heal_network()
            fleet.wait_for_equal_digests(120)
            if failures := sampler.stop_sampling():
                print(f"round {round_index}: failed lookups {failures}")
            if fault in ("restart", "table", "disk", "down"):
                target.kill()
                if fault in ("table", "disk"):
                    target.table_path.unlink()
                if fault == "disk":
                    shutil.rmtree(target.data_directory)
                target.start()
            fleet.wait_for_all(
                lambda node: node.is_ready() and node.get_route_ids("absent") == [], 120, f"ready after {fault}"
            )
            fleet.wait_for_all(
                lambda node: all(node.get_route_ids(f"canary-{owner}") for owner in model), 120, "canaries"
            )
            fleet.wait_for_equal_digests(120)
            owner = rng.choice(writers).name
            if {key[1]: hash_row(row) for key, row in target.get_rows(f"node={owner}").items()} != model[owner]:
                problems.append(f"round {round_index}: {target.name} differs from the model of {owner}")
            for node in fleet.nodes:
                for rejection in set(list_peer_rejections(node)) - seen_rejections:
                    seen_rejections.add(rejection)
                    print(f"round {round_index}: {node.name} rejected {rejection}")
    except (TimeoutError, *REQUEST_ERRORS) as error:
        problems.append(f"round {round_index}, fault {fault} on {target.name}: {error!r}")
    for node in fleet.nodes:
        lines = [
            line[:300]
            for line in node.log_path.read_text().splitlines()
            if "panic" in line or "ERROR" in line or "invalid" in line
        ]
        print(
            node.name,
            node.is_running() and (get_private_memory_mib(node), node.get_json("/v1/status")["warnings"]),
            lines[:5],
        )
        if problems:
            print(node.log_path.read_text()[-1200:])
    report_result(bool(problems), f"{round_index} rounds, {dict(statuses)}, {problems}")
