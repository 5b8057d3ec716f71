"""Runs zroute-table-checker against agents under faults. Usage: library_load.py SECONDS SEED BULK_ROW_COUNT FAULT,FAULT... [NODE_COUNT]

Faults: none, kill, stop, pause, cut, delete (the table file), replace (kill and delete), reader (pause the checker),
loop (6 more kills during the start), full (resize the file systems of the tables).
"""

import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import API_PORT, BIN_DIRECTORY, Fleet, report_result

duration_s, seed, bulk_row_count = map(int, sys.argv[1:4])
faults = sys.argv[4].split(",")
random.seed(seed)
fleet = Fleet(
    int(sys.argv[5]) if sys.argv[5:] else 4,
    regions=("nrt", "syd"),
    extra_arguments=["--max-changes-per-second", "20000"],
)
for node in fleet.nodes:
    node.table_path = Path(f"/dev/shm/{node.name}/table")
    node.table_path.parent.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", node.table_path.parent], check=True)


def resize_file_system(node, byte_count):
    subprocess.run(["mount", "-o", f"remount,size={byte_count}", node.table_path.parent])


with fleet:
    checker = BIN_DIRECTORY / "zroute-table-checker"
    if "full" in faults:
        for node in fleet.nodes[:2]:
            resize_file_system(node, random.randrange(2 << 20, 5 << 20))
    process = subprocess.Popen(
        [checker, *sys.argv[1:4], *(f"{node.ip}:{API_PORT}={node.table_path}" for node in fleet.nodes)]
    )
    start, exits, fault_count = time.monotonic(), [], 0
    while time.monotonic() - start < duration_s - 3:
        time.sleep(random.uniform(0.3, 2.5))
        for node in fleet.nodes:
            if not node.is_running():
                exits.append(node.name)
                print(f"{node.name} exited:", node.log_path.read_text()[-700:])
                node.start()
        fault, node = random.choice(faults), random.choice(fleet.nodes)
        print(f"{time.monotonic() - start:.3f} fault {fault} {node.name}")
        fault_count += fault != "none"
        if fault in ("kill", "stop", "replace", "loop"):
            node.kill(signal.SIGTERM if fault == "stop" else signal.SIGKILL)
            if fault == "replace":
                node.table_path.unlink(missing_ok=True)
            time.sleep(random.choice([0, 0, 0, 0.5, 0.5, 6]))
            node.start()
            for _ in range(6 if fault == "loop" else 0):
                time.sleep(random.uniform(0.02, 0.4))
                node.kill()
                node.start()
        elif fault == "pause":
            node.pause()
            time.sleep(random.choice([0.1, 1, 3, 8]))
            node.resume()
        elif fault == "cut":
            fleet.cut_network([node])
            time.sleep(random.choice([1, 3, 9]))
            fleet.heal_network()
        elif fault == "delete":
            node.table_path.unlink(missing_ok=True)
        elif fault == "reader":
            for _ in range(20):
                process.send_signal(signal.SIGSTOP)
                time.sleep(0.03)
                process.send_signal(signal.SIGCONT)
                time.sleep(0.02)
        elif fault == "full" and node.table_path.exists() and node in fleet.nodes[:2]:
            resize_file_system(node, node.table_path.stat().st_size + random.choice([4096, 4096, 300_000]))
    for node in fleet.nodes:
        resize_file_system(node, 1 << 30)
    time.sleep(1)
    for node in fleet.nodes:
        if not node.is_running():
            exits.append(node.name)
            print(f"{node.name} exited:", node.log_path.read_text()[-700:])
            node.start()
    status = process.wait(150)
    for node in fleet.nodes:
        for line in node.log_path.read_text().splitlines():
            if any(word in line for word in ("panic", "without the previous", "ERROR")):
                print(node.name, line[:300])
    report_result(bool(status or exits), f"{fault_count} faults, checker status {status}, agent exits {exits}")
