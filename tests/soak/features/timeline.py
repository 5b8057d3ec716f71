"""What a record allows an answer to show: the contents between the last confirmed write and the last one sent."""

import bisect
from collections import defaultdict

from entries import Content, Record, Write, parse_write_index

DISK_LOSSES = ("lose_disk", "lose_disk_in_isolation", "lose_disk_with_late_holder")
TABLE_LOSSES = (*DISK_LOSSES, "reboot_host", "reboot_in_cut", "fail_disk")
# The time after a fault in which routes may still be missing, or a late holder may still make conflicts.
RECOVERY_S = 10
# docs/followers.md: "--wait does not cover followers: allow 5 s more".
FOLLOWER_DELAY_S = 5


class Timeline:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.write_starts = {owner: [write.start for write in writes] for owner, writes in record.writes.items()}
        # By (owner, observer), where None stands for all: the ends of the waits, and the indexes of their writes.
        self.confirmations: dict[tuple[str, str | None], list[tuple[float, int]]] = defaultdict(list)
        for wait in sorted(record.waits, key=lambda wait: wait.end):
            if wait.status == 200:
                observers: list[str | None] = [name for name in record.writes if name not in wait.missing_names]
                for observer in observers + [None] * (not wait.missing_names):
                    self.confirmations[wait.owner, observer].append((wait.end, wait.write_index))

    def was_target(self, name: str, kinds: tuple[str, ...], start: float, end: float) -> bool:
        faults = (fault for fault in self.record.faults if fault.names[0] == name and fault.kind in kinds)
        return any(fault.start <= end and start <= fault.end for fault in faults)

    def was_affected(self, name: str, start: float, end: float) -> bool:
        """Any fault affects a follower, since it may have hit its upstream."""
        faults = (fault for fault in self.record.faults if name in fault.names or name not in self.record.writes)
        return any(fault.start <= end and start <= fault.end for fault in faults)

    def may_have_conflicts(self, owner: str, start: float, end: float) -> bool:
        return self.was_target(owner, DISK_LOSSES, start - RECOVERY_S, end)

    def is_healthy_pair(self, owner: str, observer: str, start: float, end: float) -> bool:
        return not any(self.was_affected(name, start - RECOVERY_S, end) for name in (owner, observer))

    def find_confirmation(self, owner: str, observer: str | None, time: float) -> tuple[float, int]:
        """Return the end and the write index of the last wait before `time`, or (0, -1)."""
        confirmations = self.confirmations[owner, observer]
        index = bisect.bisect_left(confirmations, (time, -1))
        return confirmations[index - 1] if index else (0, -1)

    def find_confirmed_index(self, owner: str, observer: str, time: float) -> int:
        """Return the last write of `owner` that `observer` must show at `time`, or -1."""
        if observer not in self.record.writes:
            return self.find_confirmation(owner, None, time - FOLLOWER_DELAY_S)[1]
        wait_end, index = self.find_confirmation(owner, observer, time)
        # With its table, the observer may have lost the only copy beside the owner's disk.
        if self.was_target(observer, TABLE_LOSSES, wait_end - 3, time):
            return self.find_confirmation(owner, None, time)[1]
        return index

    def may_be_lost(self, write: Write, time: float) -> bool:
        """Return whether the owner has lost its disk by `time`, before all servers had confirmed `write`."""
        losses = (it for it in self.record.faults if it.names[0] == write.owner and it.kind in DISK_LOSSES)
        loss = next((it for it in losses if write.start <= it.end and it.start <= time), None)
        return bool(loss and self.find_confirmation(write.owner, None, loss.start)[1] < parse_write_index(write.actor))

    def list_writes(self, owner: str, first_index: int, end: float) -> list[Write]:
        writes = self.record.writes[owner][max(first_index, 0) : bisect.bisect_left(self.write_starts[owner], end)]
        return [write for write in writes if write.may_take_effect()]

    def list_contents(self, owner: str, row_id: str, first_index: int, end: float) -> set[Content | None]:
        """Return the contents of a row from the write `first_index` until the time `end`. None is an absent row."""
        contents = {write.rows.get(row_id) for write in self.list_writes(owner, first_index, end)}
        return contents | {None} if first_index < 0 else contents
