"""An agent that is killed while it stores a peer's transaction gives a part of it as a fresh answer after its restart.

Promise: docs/guarantees.md, "In a transaction of up to 1,000 changes, those to one app become visible together";
docs/guarantees.md.
Trigger: each transaction stops 500 instances of web and starts 500 others. The observer gets SIGKILL when its table
file has the first change and lookups do not; short pauses find that moment. With --cut it restarts without a path to
the owner.
Expected: every lookup has exactly 500 routes, or none and is stale.
Got: fewer routes, marked fresh, until the observer has fetched the rest.
--control kills it after the transaction is visible.
"""

# case: fixed K33

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from library_client import Table
from polling import sample_values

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


with Fleet(2) as fleet, ThreadPoolExecutor() as pool:
    owner, observer = fleet.nodes
    reader, kill_count, deadline = Table(observer.table_path), 0, time.monotonic() + 60
    owner.commit_changes(make_deploy(0, "first"))
    for generation in range(1, 200):
        if kill_count == 5 or time.monotonic() > deadline:
            break
        wait_until(
            lambda: observer.is_ready() and reader.count_routes("web") == ("OK", ROUTE_COUNT),
            30,
            "the observer is ready",
        )
        fleet.wait_for_equal_digests(20)
        marker = os.urandom(12).hex()
        write = pool.submit(owner.commit_changes, make_deploy(generation, marker))
        pause_when_stored(marker)
        write.result()
        if IS_CONTROL:
            observer.resume()
            fleet.wait_for_equal_digests(20)
        elif reader.get_pick_status("web", metadata_entry=("deploy", marker)) == "OK":
            observer.resume()
            continue
        observer.kill()
        kill_count += 1
        if "--cut" in sys.argv:
            fleet.cut_network([observer])
        observer.start()
        samples = sample_values(lambda: reader.count_routes("web"), 7 if "--cut" in sys.argv else 2, 0.001)
        if any(count != ROUTE_COUNT and status != "STALE_NO_ROUTE" for _, (status, count) in samples):
            report_result(True, f"kill {kill_count}: (status, route count) by seconds since the restart: {samples}")
        fleet.heal_network()
    assert kill_count, "no pause fell within a transaction"
    report_result(False, f"every lookup had {ROUTE_COUNT} routes after {kill_count} kills")
