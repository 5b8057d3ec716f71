"""A write that stops rows and adds metadata to them passes all quotas, makes every table incomplete, and prevents a
restart.

Promise (P1, P8, docs/guarantees.md, docs/quarantine.md): one oversized update does not affect every proxy; beyond 60%
of the table's file system an owner above its fair share gets 507; what an owner commits reaches every server and
survives its restart.
Trigger: all tables are on 64 MiB file systems. n0 has 70,000 small rows, and stops them with 1,000 bytes of metadata
each.
Expected: the growth is refused, or it fits everywhere.
Got: n0 commits and floods it, and never answers. Every server masks n0 and answers 503 for its other apps and for every
unknown app, until the rows are deleted. With --restart, n0 then exits at each start, so that they cannot be deleted.
--control writes the same metadata with the state `running`, which gets 507.
"""

# case: fixed K43
# case: fixed K43 -- --restart

import sys
import time

from disks import mount_table_file_system
from harness import Fleet, make_upsert, report_result, wait_until
from workloads import send_changes, write_canaries

ROW_COUNT, BATCH_SIZE = 70_000, 35_000
state = "running" if "--control" in sys.argv else "stopped"


def list_answers() -> list:
    return [(node.get_route_ids("canary-n0"), node.get_route_ids("absent")) for node in fleet.nodes]


fleet = Fleet(3)
for node in fleet.nodes:
    mount_table_file_system(node, "64m")
with fleet:
    owner = fleet.nodes[0]
    write_canaries(fleet)
    owner.commit_changes([make_upsert(f"job-{index}", "jobs") for index in range(ROW_COUNT)])
    fleet.wait_for_equal_digests(30)
    for start in range(0, ROW_COUNT, BATCH_SIZE):
        print(
            "large write:",
            send_changes(
                owner,
                [
                    make_upsert(f"job-{index}", "jobs", state, metadata={"exit_log": f"{index}".ljust(1000, ".")})
                    for index in range(start, start + BATCH_SIZE)
                ],
                10,
            ),
        )
    time.sleep(3)
    if "--restart" in sys.argv:
        owner.kill()
        owner.start()
        wait_until(lambda: not owner.is_running() or owner.is_ready(), 30)
        report_result(not owner.is_running(), f"after a restart of n0: {owner.log_path.read_text().splitlines()[-1]}")
    try:
        wait_until(lambda: list_answers() == 3 * [(["canary"], [])], 30)
    except TimeoutError:
        report_result(
            True,
            f"after 30 s, each server's routes of n0's other app and of an unknown app (None is 503): {list_answers()}; "
            f"{fleet.nodes[1].get_json('/v1/status')['warnings']}",
        )
    report_result(False, "all lookups are fresh")
