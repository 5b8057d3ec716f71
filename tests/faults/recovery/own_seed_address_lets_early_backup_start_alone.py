"""K14 recurs in some starts: a backup from the first server's time as sole member is fresh without its fleet.

Trigger: `join` lists the server's own address, as in docs/deployment.md, and no peer is in reach. It is a race, so the
script restores the backup and starts the agent ATTEMPT_COUNT times. --control leaves the own address out of `join`.
Expected: not ready in every start. Got: ready at once in some, with fresh empty answers for a running app.
--slow-threads widens the race: a preloaded library delays each `resolver` thread but the first by 150 ms, as a busy
scheduler can. --no-cut keeps the peers in reach, 150 ms away.
"""

# case: fixed K14 -- --slow-threads

import subprocess
import sys
import time

from delayed_network import DelayedNetwork
from disks import create_backup, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until

HAS_SLOW_THREADS = "--slow-threads" in sys.argv
ATTEMPT_COUNT = 20 if HAS_SLOW_THREADS else 150
DELAY_SOURCE = """
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>
int pthread_setname_np(unsigned long thread, const char *name) {
    static _Atomic int resolver_count;
    if (strcmp(name, "resolver") == 0 && resolver_count++ > 0) usleep(150000);
    return prctl(PR_SET_NAME, name);
}
"""
network = DelayedNetwork() if "--no-cut" in sys.argv else None
with Fleet(1) as fleet:
    first = fleet.nodes[0]
    time.sleep(2)
    backup = create_backup(first)
    others = [fleet.add_node("n1", "syd"), fleet.add_node("n2", "iad")]
    for node in others:
        node.start()
    fleet.wait_for_all(lambda node: node.is_ready(), 30)
    others[0].commit_changes([make_upsert("web-1", "web")])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 20)
    if network:
        network.set_region_rtts(fleet.nodes, {("nrt", "syd"): 150, ("nrt", "iad"): 150})
    else:
        fleet.cut_network([first])
    if HAS_SLOW_THREADS:
        library_path = fleet.directory / "delay.so"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library_path], input=DELAY_SOURCE, text=True, check=True
        )
        first.command_prefix = ["env", f"LD_PRELOAD={library_path}"]
    empty_count = max_answer_count = 0
    for _ in range(ATTEMPT_COUNT):
        replace_disk(first, backup)
        first.start(others if IS_CONTROL else fleet.nodes)
        wait_until(lambda: first.get_json("/v1/status"), 20)
        deadline, answers = time.monotonic() + (2 if HAS_SLOW_THREADS else 0.25), []
        while time.monotonic() < deadline:
            time.sleep(0.02)
            answers.append(first.get_route_ids("web"))
        empty_count += [] in answers
        max_answer_count = max(max_answer_count, answers.count([]))
    report_result(
        empty_count > 0,
        f"{empty_count} of {ATTEMPT_COUNT} starts gave a fresh empty answer for a running app; at most {max_answer_count}, 20 ms apart",
    )
