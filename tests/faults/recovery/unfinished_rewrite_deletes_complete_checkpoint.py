"""A rewrite that does not fit on the disk deletes the complete checkpoint, although the log does not need its space.

Promise: docs/storage.md, "Checkpoint" (a complete one is deleted only for a newer one that fits, or for the log).
Trigger: a server has a complete checkpoint, and restarts with less free space than its size. It then reboots, and the
owner of the rows loses its disk.
Expected: the owner recovers all rows.
--control leaves the space free.
"""

# case: fixed K1003

import secrets
import signal

from disks import fill_file_system, mount_tmpfs, replace_disk
from harness import IS_CONTROL, Fleet, Node, make_upsert, report_result, wait_until
from polling import is_true_within

ROW_COUNT = 6000

fleet = Fleet(2)
owner, holder = fleet.nodes
mount_tmpfs(holder.data_directory, "64m")


def restart_holder() -> None:
    """Restart the holder, and wait until its rewrite has ended or failed."""
    holder.kill(signal.SIGTERM)
    previous_files = set(holder.data_directory.glob("checkpoint.*"))
    holder.start()

    def has_ended() -> bool:
        has_failed = any("checkpoint" in warning for warning in holder.get_json("/v1/status")["warnings"])
        return has_failed or not previous_files & set(holder.data_directory.glob("checkpoint.*"))

    wait_until(has_ended, 60, "the end of the rewrite")


with fleet:
    owner.commit_changes(
        [make_upsert(f"web-{index}", "web", metadata={"key": secrets.token_hex(450)}) for index in range(ROW_COUNT)]
    )
    fleet.wait_for_equal_digests(60)
    restart_holder()
    if not IS_CONTROL:
        fill_file_system(holder.data_directory, 2 << 20)
    restart_holder()
    holder.simulate_reboot()
    replace_disk(owner, None)
    holder.start()
    owner.start()
    fleet.wait_for_all(Node.is_ready, 60, "both are ready")
    is_recovered = is_true_within(lambda: len(owner.get_rows() or ()) == ROW_COUNT, 10)
    report_result(not is_recovered, f"the owner has {len(owner.get_rows() or ())} of {ROW_COUNT} rows")
