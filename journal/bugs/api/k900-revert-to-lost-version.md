# K900: a revert to a lost version restores the backup's rows

**Found by** `tests/soak/features`, in the first run: a dry run planned eight rows that its version never had.

**Cause.** A start from a backup that recovers nothing from its peers leaves no gap in the history: its rows are those after the backup's last frame.
The next writer starts at the clock, above the lost versions. `Suffix::read` accepts any version up to the highest, and undoes all changes above it, which leads to the backup.

**Open.** A wait refuses such a version by `has_own_version`, which `Node` does not expose. The frames cannot decide it, since a drain or a repeated stop takes a version without a change.

**Test.** `tests/faults/api/revert_to_lost_version_restores_backup.py`.
