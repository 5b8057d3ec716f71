"""A server routes again to instances that it has seen stop, when an earlier write is applied after their deferred stop.

Promise (P6, docs/concepts.md, docs/protocol.md, docs/quarantine.md): once a server has shown that an instance stopped,
no answer has it, not even a stale one; the highest version wins in any order of arrival.
Trigger: another program fills n1's tmpfs. n0 changes the weight of its `web` instances, which waits for space on n1,
and then stops them. n1 removes them from its answers. Then the other program frees its space.
Expected: no later answer of n1 has a stopped instance.
Got: n1 applies the older write over the withdrawn rows, and serves them as last known routes until its next merge.
--lasting adds rows to the first write and frees too little for those, so that HTTP and DNS have the stopped instances
for as long as space is short. --control leaves the change of weight out.
"""

# case: fixed K31
# case: fixed K31 -- --lasting

import json
import os
import subprocess
import sys
import time

from disks import mount_table_file_system
from harness import DNS_PORT, Fleet, make_upsert, report_result, wait_until


def make_web_rows(state: str, weight: int) -> list:
    return [
        make_upsert(f"web-{index}", "web", state, weight=weight, metadata={"release": "r" * 200})
        for index in range(1000)
    ]


def list_last_known_ids() -> list[str]:
    return [route["id"] for route in receiver.get_json("/v1/routes/web?stale=true")["routes"]]


fleet = Fleet(3)
mount_table_file_system(fleet.nodes[1], "64m")
with fleet:
    owner, receiver, _ = fleet.nodes
    # Small transactions reserve little, so they leave no free space inside the table file.
    for start in range(0, 1000, 10):
        owner.commit_changes(make_web_rows("running", 100)[start : start + 10])
    fleet.wait_for_equal_digests(30)
    changes = [] if "--control" in sys.argv else make_web_rows("running", 50)
    if "--lasting" in sys.argv:
        time.sleep(3)
        changes += [
            make_upsert(f"vm-{index}", "bulk", metadata={"config": f"{index}".ljust(500, ".")})
            for index in range(20_000)
        ]
    body = json.dumps({"changes": changes})
    filler_path, statistics = receiver.table_path.with_name("other-program"), os.statvfs(receiver.table_path)
    with open(filler_path, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, statistics.f_bavail * statistics.f_frsize)
    assert owner.send_request("POST", "/v1/transactions", body)[0] == 200
    time.sleep(1)
    owner.commit_changes(make_web_rows("stopped", 50))
    wait_until(lambda: not list_last_known_ids(), 10, "n1 shows the stop")
    os.truncate(filler_path, filler_path.stat().st_size - (6 << 20) if "--lasting" in sys.argv else 0)
    start_time, wrong_times = time.monotonic(), []
    while time.monotonic() - start_time < 10:
        if list_last_known_ids():
            wrong_times.append(time.monotonic() - start_time)
        time.sleep(0.002)
    if wrong_times:
        dns_answer = subprocess.run(
            ["dig", "+short", "+noedns", f"@{receiver.ip}", "-p", str(DNS_PORT), "web.zroute.internal"],
            capture_output=True,
            text=True,
        ).stdout.split()
        report_result(
            True,
            f"{len(wrong_times)} answers from {wrong_times[0]:.2f} to {wrong_times[-1]:.2f} s had stopped instances; "
            f"now HTTP has {list_last_known_ids()[:3]} and DNS {dns_answer[:3]}",
        )
    report_result(False, "no answer had a stopped instance")
