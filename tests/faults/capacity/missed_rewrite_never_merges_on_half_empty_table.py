"""A server that has missed a rewrite of an owner's rows never catches up, although the result has the same size.

Promise (P8, docs/guarantees.md, docs/protocol.md): after a cut or a restart all servers have the same rows within 2
minutes.
Trigger: all tables are on 64 MiB file systems, the default of a container's /dev/shm, and nothing else uses those. n0
has rows that fill under half of it, well within the quota of 60%. While n2's agent restarts, n0 changes the weight of
each row.
Expected: n2 catches up like n1, which applies the same write without trouble.
Got: n2 defers n0 for ever ("over the budget for table space"), and answers 503 for its apps and for every unknown app.
--control restarts n2 before the write.
"""

# case: fixed K46

import os
import signal
import sys

from disks import mount_table_file_system
from harness import Fleet, make_upsert, report_result, wait_until
from inspection import list_peer_rejections

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 45))
ROW_COUNT, METADATA_BYTES = int(os.environ.get("ROW_COUNT", 100_000)), int(os.environ.get("METADATA_BYTES", 200))


def write_rows(weight: int) -> None:
    owner.commit_changes(
        [
            make_upsert(
                f"vm-{index}",
                f"app-{index % 5000}",
                weight=weight,
                metadata={"config": f"{index}".ljust(METADATA_BYTES, ".")},
            )
            for index in range(ROW_COUNT)
        ]
    )


fleet = Fleet(3)
for node in fleet.nodes:
    mount_table_file_system(node, os.environ.get("TABLE_FILE_SYSTEM_SIZE", "64m"))
with fleet:
    owner, other, restarted = fleet.nodes
    write_rows(100)
    fleet.wait_for_equal_digests(30)
    print("table files in MiB:", [node.table_path.stat().st_size >> 20 for node in fleet.nodes])
    restarted.kill(signal.SIGTERM)
    if "--control" in sys.argv:
        restarted.start()
        wait_until(restarted.is_ready, 30)
    write_rows(50)
    fleet.wait_for_equal_digests(30)
    if not restarted.process:
        restarted.start()
    try:
        fleet.wait_for_equal_digests(TIMEOUT_S)
        wait_until(lambda: restarted.get_route_ids("app-1"), 10)
    except TimeoutError:
        report_result(
            True,
            f"{TIMEOUT_S} s after the restart n2 has another digest; app-1 gets {restarted.send_request('GET', '/v1/routes/app-1')[0]}; "
            f"its table has {restarted.table_path.stat().st_size >> 20} MiB; {list_peer_rejections(restarted)}",
        )
    report_result(False, "the restarted server has caught up")
