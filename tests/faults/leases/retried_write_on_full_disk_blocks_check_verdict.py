"""On a full disk, a client that repeats its failed write of a row keeps that row's failed check from taking effect.

Promise: docs/health.md (on a full disk a verdict takes effect after 250 ms, or about 1 s if the row's own write waits),
docs/guarantees.md, docs/health.md. docs/api.md says to repeat a write after a disk error. The owner's disk fills, a
checked instance crashes, and the orchestrator repeats its stop, which gets 507, every 100 ms.
Expected: the check unroutes the instance within about 2 s, as it does without the retries.
Got: every server routes to the crashed instance, fresh, for as long as the retries last.
--control: the stop is sent once. --weight: the repeated write changes the weight. RETRY_DELAY_S sets the delay.
"""

# case: fixed K51
# case: fixed K51 -- --weight

import collections
import os
import subprocess
import sys
import threading
import time

from api_helpers import Instance, get_verdict
from harness import REQUEST_ERRORS, Fleet, make_upsert, report_result

RETRY_DELAY_S, DURATION_S = float(os.environ.get("RETRY_DELAY_S", "0.1")), 25
status_counts = collections.Counter()


def send_write(change):
    return owner.send_request("POST", "/v1/transactions", {"changes": [change]})[0]


def retry_write(change):
    try:
        while not status_counts[200] and not ("--control" in sys.argv and status_counts[507]):
            status_counts[send_write(change)] += 1
            time.sleep(RETRY_DELAY_S)
    except REQUEST_ERRORS:
        pass


fleet = Fleet(2)
owner, peer = fleet.nodes
owner.data_directory.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m,mode=700", "tmpfs", owner.data_directory], check=True)
with fleet:
    instance = Instance("127.0.0.2", 9000)
    row = make_upsert("web-1", "web", address=instance.address, check={"type": "tcp"})
    owner.commit_changes([row])
    fleet.wait_for_all(lambda node: node.get_route_ids("web") == ["web-1"], 10, "the route")
    subprocess.run(["dd", "if=/dev/zero", f"of={owner.data_directory}/filler", "bs=4k"], stderr=subprocess.DEVNULL)
    assert any(
        send_write(make_upsert(f"other-{index}", "other", metadata={"k": os.urandom(400).hex()})) == 507
        for index in range(200)
    )

    change = {**row, "weight": 1} if "--weight" in sys.argv else {**row, "state": "stopped"}
    threading.Thread(target=retry_write, args=(change,), daemon=True).start()
    instance.close()
    start_time = time.monotonic()
    while peer.get_route_ids("web") != [] and time.monotonic() - start_time < DURATION_S:
        time.sleep(0.05)
    routed_s, verdict = time.monotonic() - start_time, get_verdict(peer, "web-1")
    subprocess.run(["umount", "--lazy", owner.data_directory], check=True)
report_result(
    routed_s > 6,
    f"the crashed instance was routed for {routed_s:.1f} s of at most {DURATION_S}, and is {verdict}; "
    f"writes by status: {dict(+status_counts)}",
)
