"""On a full file system, a bulk stop makes a lookup of an unrelated, small app spin until all stops are applied.

Promise (P4, docs/guarantees.md, docs/route-table.md): a shared-memory lookup never waits for the agent, and answers
within 5 ms during bulk updates.

Trigger: the file system of n0's table is full. n1 stops its 100,000 instances of "job" in one transaction, while a
proxy on n0 picks with a key among the 1,000 unchanged instances of "web".
Expected: each pick takes about 0.03 ms. The thread's CPU time is measured, and 25 ms are accepted.
Got: in about a third of the rounds one pick takes 50 to 350 ms, because each stop restarts every read in progress.
--control leaves space on the file system.
"""

# case: fixed timed K78

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness import Fleet, make_upsert, report_result, wait_until
from library_client import STALE_NO_ROUTE, Table, build_c_program

ROW_COUNT = 100_000


def measure_pick_times() -> list[float]:
    """Return the mean and the highest CPU time of a pick in ms, in a new fleet."""
    fleet = Fleet(2)
    observer, owner = fleet.nodes
    observer.table_path = Path(f"/dev/shm/{fleet.directory.name}/table")
    observer.table_path.parent.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", observer.table_path.parent], check=True)
    with fleet:
        program = build_c_program(Path(__file__).with_name("library_latency_client.c"), fleet.directory)
        observer.commit_changes([make_upsert(f"web-{index}", "web") for index in range(1000)])
        owner.commit_changes([make_upsert(f"job-{index}", "job") for index in range(ROW_COUNT)])
        fleet.wait_for_equal_digests(30)
        table = Table(observer.table_path)
        if "--control" not in sys.argv:
            observer.table_path.with_name("filler").write_bytes(bytes(shutil.disk_usage(observer.table_path).free))
        # These writes use up the free space inside the file.
        for batch in range(1000):
            owner.commit_changes(
                [
                    make_upsert(f"task-{batch}-{index}", "task", metadata={"token": os.urandom(400).hex()})
                    for index in range(8)
                ]
            )
            if table.pick_route("absent")[0] == STALE_NO_ROUTE:
                break
        client = subprocess.Popen([program, observer.table_path, "web"], stdout=subprocess.PIPE)
        # On a shared core, the agent could not write during a pick.
        client_cpu, *agent_cpus = os.sched_getaffinity(0)
        os.sched_setaffinity(client.pid, [client_cpu])
        subprocess.run(
            [
                "taskset",
                "--all-tasks",
                "--cpu-list",
                "--pid",
                ",".join(map(str, agent_cpus)),
                str(observer.process.pid),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        owner.commit_changes(
            [
                make_upsert(f"job-{index}", "job", "stopped", metadata={"exit": f"{index:0100}"})
                for index in range(ROW_COUNT)
            ]
        )
        wait_until(lambda: not table.pick_route("job")[1], 60, "no job is routed")
        time.sleep(1)
        client.terminate()
        return list(map(float, client.communicate()[0].split()))


for round_number in range(1, 8):
    mean_ms, max_ms = measure_pick_times()
    if max_ms > 25:
        break
report_result(
    max_ms > 25,
    f"round {round_number}: picks took {mean_ms:.3f} ms of CPU time on average, and at most {max_ms:.1f} ms",
)
