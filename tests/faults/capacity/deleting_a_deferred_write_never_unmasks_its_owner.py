"""A receiver that has run out of space within a bulk write stays stuck after the owner has deleted all of its rows.

Promise (P5, P8, crates/zroute-table/README.md, docs/protocol.md, docs/quarantine.md): a receiver masks an owner only
until its changes fit, a change never waits for an earlier bulk write, and the space of deleted rows is reused.
Trigger: n1's table is on a 64 MiB tmpfs, of which another program takes all but 6 MiB just before n0 writes 20,000 rows
of 500 bytes. The operator reverts the write by deleting those rows, so the fleet has 3 rows again.
Expected: n1 converges, since 3 rows fit in 6 MiB.
Got: n1 keeps a part of the deleted rows, masks n0 and answers 503 for ever.
--control leaves the other program's file out.
"""

# case: fixed K47

import json
import os
import sys
import time

from disks import mount_table_file_system
from harness import Fleet, make_upsert, report_result, wait_until
from workloads import write_canaries

TIMEOUT_S = int(os.environ.get("TIMEOUT_S", 45))
ids = [f"vm-{index}" for index in range(20_000)]
fleet = Fleet(3)
mount_table_file_system(fleet.nodes[1], "64m")
with fleet:
    owner, receiver, _ = fleet.nodes
    write_canaries(fleet)
    body = json.dumps({"changes": [make_upsert(key, "bulk", metadata={"config": key.ljust(500, ".")}) for key in ids]})
    filler_path = receiver.table_path.with_name("other-program")
    # The agent measures its file system every 2 s. If that falls between the file and the write, another attempt is needed.
    for _ in range(3):
        filler_path.unlink(missing_ok=True)
        time.sleep(3)
        if "--control" not in sys.argv:
            statistics = os.statvfs(receiver.table_path)
            with open(filler_path, "wb") as file:
                os.posix_fallocate(file.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (6 << 20))
        assert owner.send_request("POST", "/v1/transactions", body)[0] == 200
        time.sleep(3)
        print("rows after the write:", [node.get_json("/v1/status")["row_count"] for node in fleet.nodes])
        owner.commit_changes([{"op": "delete", "id": key} for key in ids])
        try:
            fleet.wait_for_equal_digests(TIMEOUT_S)
            wait_until(lambda: receiver.get_route_ids("canary-n0"), 10)
        except TimeoutError:
            last_known = receiver.get_json("/v1/routes/bulk?stale=true")["routes"]
            report_result(
                True,
                f"{TIMEOUT_S} s after the delete: row counts {[node.get_json('/v1/status')['row_count'] for node in fleet.nodes]}; "
                f"on n1, n0's other app has {receiver.get_route_ids('canary-n0')}, the deleted app has {len(last_known)} last known routes, "
                f"warnings {receiver.get_json('/v1/status')['warnings']}",
            )
    report_result(False, "the receiver has converged")
