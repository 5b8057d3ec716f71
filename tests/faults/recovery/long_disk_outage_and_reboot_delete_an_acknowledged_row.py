"""After a long outage of an intact disk, a reboot deletes everywhere an acknowledged row that a failed write had
updated.

Promises: an acknowledged write survives its owner's restart (P1); a failed write "may still take effect" or not
(docs/guarantees.md); a full or failing disk fails only that server's writes (docs/guarantees.md). The disk loses
nothing, and no client deletes a row.
Trigger: an update of web-1 stalls for 4 s and reaches the log. The disk is full, so the update gets 507 and the log
stays as it is. For half a minute a client's writes fail and 60 checks fail one after another. Then the host reboots.
Expected: web-1 exists, with its acknowledged weight 100 or the failed update's 50.
Got: no node has web-1. The owner closed its version gaps over the failed update, so the peers' state says that it was
deleted.

--control lets only 20 checks fail.
"""

# case: fixed K22

import socket
import subprocess
import sys
import threading
import time

from disks import fill_file_system, release_file_system
from harness import Fleet, make_upsert, report_result, wait_until

CHECK_COUNT = 70


def make_checked_row(index: int, **fields: int) -> dict:
    return make_upsert(
        f"checked-{index}", "checked", check={"type": "tcp"}, address=f"127.0.0.2:{9000 + index}", **fields
    )


def submit_changes(changes: list) -> int:
    return owner.send_request("POST", "/v1/transactions", {"changes": changes})[0]


fleet = Fleet(3)
owner, disk = fleet.nodes[0], fleet.directory / "disk"
owner.data_directory = disk / "data"
subprocess.run(
    f"truncate -s 32M /dev/shm/disk && mkfs.ext4 -q -b 4096 -m 0 /dev/shm/disk && mkdir {disk} && mount -o loop /dev/shm/disk {disk}",
    shell=True,
    check=True,
)
listeners = [socket.create_server(("127.0.0.2", 9000 + index), backlog=1024) for index in range(CHECK_COUNT)]
with fleet:
    owner.commit_changes([make_upsert("web-1", "web")] + [make_checked_row(index) for index in range(CHECK_COUNT)])
    wait_until(lambda: all(row["routable"] for row in owner.get_rows().values()), 20, "all checks pass")
    # The update must fit in the log's last block.
    while not 0 < (owner.data_directory / "rows.log").stat().st_size % 4096 < 3500:
        owner.commit_changes([make_upsert("padding", "padding", metadata={"time": str(time.time()) * 30})])
    time.sleep(2)
    subprocess.run(["sync", "-f", disk], check=True)
    fill_file_system(disk)
    subprocess.run(["fsfreeze", "-f", disk], check=True)
    threading.Timer(4, subprocess.run, [["fsfreeze", "-u", disk]]).start()
    # The owner abandons a stalled write only if a verdict waits for it.
    threading.Timer(0.2, listeners[-1].close).start()
    status = submit_changes([make_upsert("web-1", "web", weight=50), make_checked_row(CHECK_COUNT - 1, weight=50)])
    assert status == 507, f"the update got {status}, expected 507"
    for listener in listeners[: 20 if "--control" in sys.argv else 60]:
        index = listener.getsockname()[1] - 9000
        listener.close()
        wait_until(
            lambda: not owner.get_rows(f"id=checked-{index}")["n0", f"checked-{index}"]["routable"],
            10,
            "the check fails",
        )
        assert submit_changes([make_upsert("retried", "other")]) == 507, "a write succeeded on the full disk"
    time.sleep(2)
    assert all(node.get_route_ids("web") == ["web-1"] for node in fleet.nodes), "web-1 is not routed before the reboot"
    owner.simulate_reboot()
    release_file_system(disk)
    owner.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 40, "all nodes are ready")
    fleet.wait_for_equal_digests(40)
    weights = {node.name: [row["weight"] for row in node.get_rows("id=web-1").values()] for node in fleet.nodes}
    report_result(not all(weights.values()), f"weights of web-1, by node: {weights}")
