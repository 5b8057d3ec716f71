"""After a reboot the agent exits at every start, because it reserves twice the log's size, although its rows fit as
before.

Promises: an acknowledged write survives its owner's restart (P1); a restart "may cost time" only (docs/guarantees.md).
docs/storage.md excuses a start on a full file system. Here that is empty, and the same rows took less than half of it
before the reboot.
Expected: the agent starts with its rows on the same tmpfs of 64 MiB, which is a container's default /dev/shm.
Got: exit status 1, "No space left on device". Only a running agent compacts the log, so no later start succeeds.

--control writes each row once, so that the log holds no superseded rows.
"""

# case: fixed K49

import base64
import random
import sys

from disks import mount_tmpfs
from harness import Fleet, make_upsert, report_result, wait_until
from inspection import read_log_tail

ROW_COUNT, BATCH_SIZE = 22_000, 1000

fleet = Fleet(2)
owner = fleet.nodes[0]
owner.table_path = mount_tmpfs(fleet.directory / "shm", "64m") / "table"
with fleet:
    rng = random.Random(1)
    for batch in range(ROW_COUNT // BATCH_SIZE * (1 if "--control" in sys.argv else 3)):
        first_index = batch * BATCH_SIZE % ROW_COUNT
        owner.commit_changes(
            [
                make_upsert(f"vm-{index}", "web", metadata={"token": base64.b64encode(rng.randbytes(750)).decode()})
                for index in range(first_index, first_index + BATCH_SIZE)
            ]
        )
        if (owner.data_directory / "rows.log").stat().st_size > 34 << 20:
            break
    sizes = f"table {owner.table_path.stat().st_size >> 20} MiB, log {(owner.data_directory / 'rows.log').stat().st_size >> 20} MiB"
    owner.simulate_reboot()
    for _ in range(3):
        owner.start()
        wait_until(lambda: not owner.is_running() or owner.is_ready(), 40, "the start ends")
        if owner.is_running():
            row_count = owner.get_json("/v1/status")["row_count"]
            report_result(
                row_count != ROW_COUNT, f"the agent started with {row_count} rows ({sizes} before the reboot)"
            )
    report_result(
        True, f"3 starts on an empty tmpfs of 64 MiB failed ({sizes} before the reboot): {read_log_tail(owner, 1)}"
    )
