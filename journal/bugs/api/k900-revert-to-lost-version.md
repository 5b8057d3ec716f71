# K900: a revert to a lost version restores the backup's rows

**Found by** `tests/soak/features`, in the first run: a dry run planned eight rows that its version never had.

**Cause.** A start from a backup that recovers nothing from its peers leaves no gap in the history: its rows are those after the backup's last frame.
The next writer starts at the clock, above the lost versions. `Suffix::read` accepts any version up to the highest, and undoes all changes above it, which leads to the backup.

**Fix.** A revert refuses such a version by `has_own_version`, as a wait does. The version directly below a change stays valid, since the runbook uses it. The frames cannot decide it, since a drain or a repeated stop takes a version without a change.

**Test.** `tests/faults/api/revert_to_lost_version_restores_backup.py`.
