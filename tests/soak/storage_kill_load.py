"""Kills agents hundreds of times under a continuous write load. Usage: storage_kill_load.py SECONDS CHANGES_PER_WRITE
[--full]

Counts the starts that reject their table (crates/zroute-table/README.md) or lose a route that never changed
(docs/guarantees.md), and the agents that exit by themselves.
--full keeps both tables' file systems full, so that the kills also meet compactions and removals in place.
"""

import json
import random
import sys
import threading
import time
from collections import Counter

from disks import fill_file_system, mount_tmpfs, release_file_system
from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until
from inspection import read_log_tail
from library_client import Table
from lifecycle import wait_for_writes

change_count, counts = int(sys.argv[2]), Counter()


def write_rows(node, name):
    bodies = []
    for sequence in range(40):
        delete_share, app_count, max_bytes = (
            random.choice([0, 0.3, 1]),
            random.choice([1, 20, 3000]),
            random.choice([1, 20, 400]),
        )
        size = random.choice([1, 20, 100, change_count]) if "--full" in sys.argv else change_count
        bodies.append(
            json.dumps(
                {
                    "changes": [
                        {"op": "delete", "id": f"{name}-{index}"}
                        if random.random() < delete_share
                        else make_upsert(
                            f"{name}-{index}",
                            f"app{random.randrange(app_count)}",
                            random.choice(["running"] * 4 + ["stopped"]),
                            weight=sequence + 1,
                            metadata={"k": random.randbytes(random.randrange(max_bytes)).hex()},
                        )
                        for index in random.sample(range(3 * change_count), size)
                    ]
                }
            )
        )
    while True:
        try:
            counts[node.send_request("POST", "/v1/transactions", random.choice(bodies), timeout_s=0.5)[0]] += 1
        except REQUEST_ERRORS:
            pass
        time.sleep(0.02)


fleet = Fleet(2, extra_arguments=["--max-changes-per-second", "1000000"])
for node in fleet.nodes:
    node.table_path = mount_tmpfs(fleet.directory / f"{node.name}-shm", "128m") / "table"
    node.data_directory = mount_tmpfs(fleet.directory / f"{node.name}-disk", "256m") / "data"
with fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert("constant", "constant")])
    if "--full" in sys.argv:
        for start in range(0, 40_000, 500):
            peer.commit_changes(
                [
                    make_upsert(f"other-{index}", "other", metadata={"name": f"{index:05}" * 200})
                    for index in range(start, start + 500)
                ]
            )
        fleet.wait_for_equal_digests(30)
        for node in fleet.nodes:
            fill_file_system(node.table_path.parent)
    readers = {node: Table(node.table_path) for node in fleet.nodes}
    for name in "abcd":
        threading.Thread(target=write_rows, args=(owner, name), daemon=True).start()
    deadline = time.monotonic() + float(sys.argv[1])
    while time.monotonic() < deadline:
        node = random.choice(fleet.nodes)
        time.sleep(random.random() * 0.4)
        if not node.is_running():
            counts["exits"] += 1
            print(read_log_tail(node, 4))
        node.kill()
        had_route = readers[node].look_up_routes("constant")[1]
        node.start()
        counts[f"kills of {node.name}"] += 1
        has_lost_route, end_time = False, time.monotonic() + 0.4
        while time.monotonic() < end_time:
            has_lost_route |= not readers[node].look_up_routes("constant")[1]
            time.sleep(0.001)
        counts[f"lost routes on {node.name}"] += bool(had_route and has_lost_route)
        wait_until(lambda: not node.is_running() or node.get_json("/v1/status")["ready"], 60, "the start ends")
        if (
            not node.is_running()
            and "No space left" in read_log_tail(node, 1)
            and "panic" not in read_log_tail(node, 4)
        ):
            counts["starts without space"] += 1
            release_file_system(node.table_path.parent)
            node.start()
            wait_for_writes(node)
            fill_file_system(node.table_path.parent)
    lines = [
        line
        for node in fleet.nodes
        for line in node.log_path.read_text().splitlines()
        if "without the previous table" in line or "panic" in line or "digest_mismatch" in line
    ]
    print(*lines[:10], sep="\n")
    report_result(
        bool(lines or counts["exits"] or counts["lost routes on n0"] or counts["lost routes on n1"]), str(dict(counts))
    )
