"""On a disk that syncs in just under 250 ms, each 1,000 verdicts wait for their own sync, so many routes end late.

Promise (docs/health.md, Faults): on a stalled or failing disk a verdict takes effect within 250 ms.
Trigger: 60,000 rows have a lease of 10 s, which nobody renews. Each sync of the log takes 200 ms.
Expected: the peer has no route 4 s after the first lease has ended.
--control delays each sync by 1 ms. --delay-ms N sets the delay; a disk with 2,000 ms holds.
"""

# case: fixed timed K425

import subprocess
import sys
import time

from harness import IS_CONTROL, Fleet, make_upsert, report_result, wait_until
from inspection import list_thread_names

ROW_COUNT = 60_000
DELAY_MS = int(sys.argv[sys.argv.index("--delay-ms") + 1]) if "--delay-ms" in sys.argv else 1 if IS_CONTROL else 200


def count_routes():
    time.sleep(0.1)
    return sum(app["routable_count"] for app in peer.get_json("/v1/apps")["apps"])


with Fleet(2) as fleet:
    owner, peer = fleet.nodes
    owner.commit_changes([make_upsert(f"web-{index}", "web", ttl_seconds=10) for index in range(ROW_COUNT)])
    wait_until(lambda: count_routes() == ROW_COUNT, 8, "the routes arrive")
    thread_id = next(str(thread) for thread, name in list_thread_names(owner.process.pid).items() if name == "log")
    options = ["-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
    injection = f"inject=fsync,fdatasync:delay_enter={DELAY_MS}ms"
    tracer = subprocess.Popen(["strace", *options, "-e", injection, "-p", thread_id])
    wait_until(lambda: count_routes() < ROW_COUNT, 20, "the first lease ends")
    delay_s = wait_until(lambda: count_routes() == 0, 40, "the last lease ends")
    assert tracer.poll() is None
    tracer.kill()
    report_result(delay_s > 4, f"the last of {ROW_COUNT} routes ended {delay_s:.1f} s after the first")
