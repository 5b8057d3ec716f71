"""A part of a transaction, left by a kill, spreads to a server that was never killed, and stays. A variant of K33.

Promises: ARCHITECTURE.md, docs/api.md, docs/guarantees.md.
Trigger: the observer is killed while it stores a transaction that a third server has missed, and the owner dies.
--control kills the observer after the transaction is visible.
Expected: the third server lists all of the transaction's rows or none.
Got: both list the same part of it, and `verify` passes. The owner is dead, so none of the rows is routed.
"""

# case: fixed K33

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, make_upsert, report_result
from library_client import Table

ROUTE_COUNT = 500


def make_deploy(generation: int, marker: str) -> list[dict]:
    return [
        make_upsert(
            f"web-{(generation + offset) % 2}-{index}",
            "web",
            state,
            metadata={"deploy": marker, "slot": f"{index:03}" * 60},
        )
        for offset, state in enumerate(["stopped", "running"])
        for index in range(ROUTE_COUNT)
    ]


def pause_when_stored(marker: str) -> None:
    timeout = time.monotonic() + 4
    while time.monotonic() < timeout:
        observer.resume()
        time.sleep(0.00005)
        observer.pause()
        os.waitid(os.P_PID, observer.process.pid, os.WSTOPPED)
        if marker.encode() in observer.table_path.read_bytes():
            return


with Fleet(3) as fleet, ThreadPoolExecutor() as pool:
    owner, observer, third = fleet.nodes
    reader = Table(observer.table_path)
    owner.commit_changes(make_deploy(0, "first"))
    for generation in range(1, 200):
        fleet.wait_for_equal_digests(20)
        marker = os.urandom(12).hex()
        fleet.drop_packets([owner, observer], [third])
        write = pool.submit(owner.commit_changes, make_deploy(generation, marker))
        pause_when_stored(marker)
        write.result()
        if reader.get_pick_status("web", metadata_entry=("deploy", marker)) != "OK":
            break
        observer.resume()
        fleet.heal_network()
    else:
        raise TimeoutError("no pause fell within a transaction")
    if IS_CONTROL:
        observer.resume()
        time.sleep(1)
    observer.kill()
    owner.kill()
    fleet.heal_network()
    observer.start()
    time.sleep(20)
    counts = {
        node.name: sum(row["metadata"]["deploy"] == marker for row in node.get_rows().values())
        for node in (observer, third)
    }
    verify = third.run_cli("verify")
report_result(
    counts[third.name] not in (0, 2 * ROUTE_COUNT),
    f"listed rows of a transaction of {2 * ROUTE_COUNT}: {counts}; {verify.stdout.strip()!r}",
)
