"""Cuts the power of a lone agent's ext4 under load, and checks its acknowledged writes (P1, docs/storage.md). Usage:
storage_power_loss.py SECONDS"""

import fcntl
import os
import random
import struct
import subprocess
import sys
import threading
import time

from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result, wait_until

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
acknowledged, write_count = {}, 0


def write_rows(name: str, row_count: int) -> None:
    global write_count
    while True:
        sequence = acknowledged.get(name, 0) + 1
        changes = [
            make_upsert(
                f"{name}-{index}", name, metadata={"sequence": str(sequence), "token": random.randbytes(200).hex()}
            )
            for index in range(row_count)
        ]
        try:
            node.commit_changes(changes)
        except (RuntimeError, *REQUEST_ERRORS):
            return
        acknowledged[name], write_count = sequence, write_count + 1


fleet = Fleet(1)
node, disk, row_counts = fleet.nodes[0], fleet.directory / "disk", {"one": 1, "few": 20, "many": 900, "bulk": 6000}
node.data_directory = disk / "data"
subprocess.run(
    f"truncate -s 200M /dev/shm/disk && mkfs.ext4 -q /dev/shm/disk && mkdir {disk} && mount -o loop /dev/shm/disk {disk}",
    shell=True,
    check=True,
)
with fleet:
    deadline, round_count = time.monotonic() + float(sys.argv[1]), 0
    while time.monotonic() < deadline:
        threads = [threading.Thread(target=write_rows, args=item) for item in row_counts.items()]
        for thread in threads:
            thread.start()
        time.sleep(random.random() ** 2)
        descriptor = os.open(disk, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        node.simulate_reboot()
        for thread in threads:
            thread.join()
        subprocess.run(
            f"umount {disk} && mount -o loop,data={random.choice(['ordered', 'writeback'])} /dev/shm/disk {disk}",
            shell=True,
            check=True,
        )
        node.start(bootstrap=True)
        wait_until(node.is_ready, 30, "the agent is ready")
        rows, round_count = node.get_rows().values(), round_count + 1
        for name, sequence in acknowledged.items():
            sequences = [int(row["metadata"]["sequence"]) for row in rows if row["app"] == name and not row["routable"]]
            if len(sequences) != row_counts[name] or len(set(sequences)) != 1 or sequences[0] < sequence:
                report_result(
                    True,
                    f"round {round_count}: {name} has {len(sequences)} rows of {set(sequences)}, expected {sequence}",
                )
    report_result(False, f"{round_count} power losses, {write_count} acknowledged writes")
