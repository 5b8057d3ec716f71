"""An outdated checkpoint stays for good on a disk that has space for a current one, so later changes are never stored.

Promises: DUR-2 (after an empty disk, the owner recovers what its peers hold, also after their reboots), FRESH-1, and
docs/storage.md (the checkpoint is about 1 s behind, and may use half of the available space).
Trigger: a server's checkpoint has grown by changes to about three times its rows. Other files then leave less free
space than the rows need. The owner stops an instance. 20 s later the server reboots, and the owner loses its disk.
Expected: as with 0.4.0, the checkpoint is replaced by one that takes less than half of its space, and has the stop.
--control leaves the space free.
"""

# case: fixed K1211

import secrets
import time

from disks import fill_file_system, mount_tmpfs, replace_disk
from harness import IS_CONTROL, Fleet, make_upsert, report_result
from inspection import get_states
from lifecycle import start_nodes

ROW_COUNT, REWRITE_COUNT, FREE_BYTES = 6000, 3, 2 << 20

fleet = Fleet(2)
owner, holder = fleet.nodes
mount_tmpfs(holder.data_directory, "64m")


def measure_checkpoint_kib() -> list[int]:
    return [path.stat().st_size >> 10 for path in sorted(holder.data_directory.glob("checkpoint.*"))]


def rewrite_rows(row_count: int) -> None:
    for start in range(0, row_count, 500):
        indexes = range(start, start + 500)
        owner.commit_changes(
            [make_upsert(f"web-{index}", "web", metadata={"key": secrets.token_hex(450)}) for index in indexes]
        )
    fleet.wait_for_equal_digests(60)


with fleet:
    for _ in range(REWRITE_COUNT):
        rewrite_rows(ROW_COUNT)
    time.sleep(3)
    initial_sizes = measure_checkpoint_kib()
    if not IS_CONTROL:
        fill_file_system(holder.data_directory, FREE_BYTES)
    rewrite_rows(1000)
    time.sleep(2)
    assert owner.send_request("POST", "/v1/stop", {"ids": ["web-0"]})[0] == 200
    time.sleep(20)
    assert get_states(holder, "web")["web-0"] == "stopped", "the holder lacks the stop"
    warnings, sizes = holder.get_json("/v1/status")["warnings"], measure_checkpoint_kib()
    holder.simulate_reboot()
    replace_disk(owner, None)
    start_nodes(holder, owner)
    state = get_states(holder, "web").get("web-0")
    report_result(
        state != "stopped",
        f"web-0 is {state}; the checkpoint had {initial_sizes} and then {sizes} KiB; warnings: {warnings}",
    )
