"""Replaces all instances of an app in each transaction, under faults of under 3 s. Usage: SECONDS SEED FAULT,FAULT...

Faults: none, kill, stop, pause, cut, loss, delete (the table file), replace (kill and delete), move (to another region).
"""

import random
import signal
import subprocess
import sys
import threading
import time

from harness import BIN_DIRECTORY, REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until

SIZES = (1, 8, 60, 450)
duration_s, faults = int(sys.argv[1]), sys.argv[3].split(",")
random.seed(int(sys.argv[2]))


def swap_instances(node, size, generation):
    app = f"swap-{node.name[1:]}-{size}"
    changes = [{"op": "delete", "id": f"{app}-{generation - 1}-{index}"} for index in range(size)]
    changes += [
        make_upsert(
            f"{app}-{generation}-{index}",
            app,
            address=f"127.0.0.2:{generation}",
            metadata={"token": random.randbytes(40).hex()},
        )
        for index in range(size)
    ]
    for _ in range(600):
        try:
            return node.commit_changes(changes)
        except (RuntimeError, *REQUEST_ERRORS):
            time.sleep(0.1)


def run_writer(node):
    generations = dict.fromkeys(SIZES, 1)
    while time.monotonic() - start < duration_s:
        size = random.choice(SIZES)
        generations[size] += 1
        swap_instances(node, size, generations[size])
        time.sleep(0.1)


with Fleet(4, regions=("nrt", "syd")) as fleet:
    checker = BIN_DIRECTORY / "zroute-swap-checker"
    for node in fleet.nodes:
        for size in SIZES:
            swap_instances(node, size, 1)
    fleet.wait_for_equal_digests(20)
    time.sleep(1)
    process, start = (
        subprocess.Popen([checker, str(duration_s), *(node.table_path for node in fleet.nodes)]),
        time.monotonic(),
    )
    for node in fleet.nodes:
        threading.Thread(target=run_writer, args=[node], daemon=True).start()
    while time.monotonic() - start < duration_s - 8:
        fault, node = random.choice(faults), random.choice(fleet.nodes)
        print(f"{time.monotonic() - start:.3f} fault {fault} {node.name}")
        if fault in ("kill", "stop", "replace", "move"):
            node.kill(signal.SIGTERM if fault in ("stop", "move") else signal.SIGKILL)
            if fault == "replace":
                node.table_path.unlink(missing_ok=True)
            if fault == "move":
                node.region = "syd" if node.region == "nrt" else "nrt"
            time.sleep(random.choice([0, 0.5, 1.5]))
            node.start()
            wait_until(node.is_ready, 40)
            print(f"{time.monotonic() - start:.3f} ready")
        elif fault == "pause":
            node.pause()
            time.sleep(2.5)
            node.resume()
        elif fault in ("cut", "loss"):
            if fault == "cut":
                fleet.cut_network([node])
            else:
                fleet.drop_packets(fleet.nodes, fleet.nodes, "numgen random mod 100 < 20")
            time.sleep(2.5)
            fleet.heal_network()
        elif fault == "delete":
            node.table_path.unlink(missing_ok=True)
        time.sleep(3)
    report_result(process.wait(30) != 0, "see the checker's output")
