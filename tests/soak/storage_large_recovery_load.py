"""Interrupts recoveries and catch-ups above 48 MiB with kills and cuts, while clients write (CHANGELOG.md, P1). Usage:
SCRIPT SEED SECONDS"""

import random
import shutil
import sys
import time

from disks import replace_directory
from harness import REQUEST_ERRORS, Fleet, Node, make_upsert, report_result, wait_until
from lifecycle import wait_for_writes

rng, deadline, ROW_COUNT = random.Random(int(sys.argv[1])), time.monotonic() + float(sys.argv[2]), 70_000
episode_count = 0


def write_rows(indexes, weight, timeout_s=60):
    values = {f"i{index}": weight if timeout_s == 60 or rng.random() < 0.6 else None for index in indexes}
    changes = [
        make_upsert(key, "web", weight=weight, metadata={"k": key + "x" * 1000})
        if value
        else {"op": "delete", "id": key}
        for key, value in values.items()
    ]
    try:
        status = owner.send_request("POST", "/v1/transactions", {"changes": changes}, timeout_s)[0]
    except ConnectionRefusedError:
        return
    except REQUEST_ERRORS:
        status = 0
    if status != 503:
        for key, value in values.items():
            candidates[key] = [value] + (candidates.get(key, [None]) if status != 200 else [])


while time.monotonic() < deadline:
    with Fleet(3) as fleet:
        owner, lagger, holder = fleet.nodes
        candidates, events = {}, []
        write_rows(range(5000), 1)
        fleet.wait_for_equal_digests(30)
        owner.kill(15)
        shutil.copytree(owner.data_directory, fleet.directory / "backup")
        owner.start()
        wait_for_writes(owner)
        fleet.cut_network([lagger])
        for start in range(2000, ROW_COUNT, 17_000):
            write_rows(range(start, start + 17_000), 2)
        wait_until(lambda: owner.get_json("/v1/status")["digest"] == holder.get_json("/v1/status")["digest"], 60)
        owner.kill()
        owner.table_path.unlink()
        replace_directory(owner.data_directory, fleet.directory / "backup")
        lagger.pause()
        fleet.heal_network()
        fleet.cut_network([holder])
        lagger.resume()
        owner.start()
        wait_for_writes(owner)
        unused_indexes = rng.sample(range(ROW_COUNT), ROW_COUNT)
        for node in (owner, owner, lagger):
            fleet.heal_network()
            end_time, initial_count = time.monotonic() + 12, 10_000
            while time.monotonic() < end_time:
                write_rows([unused_indexes.pop() for _ in range(3)], 3, 0.03)
                try:
                    if node.get_json("/v1/status")["row_count"] > initial_count:
                        break
                except REQUEST_ERRORS:
                    pass
                time.sleep(0.01)
            write_rows([unused_indexes.pop() for _ in range(100)], 3, 0.02)
            fault = rng.choice(["kill", "cut", "kill holder", "kill owner"])
            events.append((node.name, fault))
            if fault == "cut":
                fleet.cut_network([holder if node is owner else node])
                time.sleep(16)
            else:
                target = {"kill": node, "kill holder": holder, "kill owner": owner}[fault]
                target.kill()
                target.start()
        fleet.heal_network()
        fleet.wait_for_all(Node.is_ready, 60, f"ready after {events}")
        fleet.wait_for_equal_digests(120)
        wait_until(lambda: lagger.get_route_ids("web"), 30, f"n1 routes n0 after {events}")
        rows = lagger.get_rows()
        problems = [
            (key, values, rows.get(("n0", key), {}).get("weight"))
            for key, values in candidates.items()
            if rows.get(("n0", key), {}).get("weight") not in values
        ]
        episode_count += 1
        print(episode_count, events, len(problems), flush=True)
        if problems:
            report_result(True, f"{len(problems)} wrong rows: {problems[:5]}")
report_result(False, f"{episode_count} episodes")
