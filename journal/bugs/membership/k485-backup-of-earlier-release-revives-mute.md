# K485: a backup of an earlier release revives a lifted mute

**Found by** a model that tested the fixes of [K410](k410-start-overwrites-mutes.md) and [K412](k412-mute-during-rollback.md). It is older than both.

**Symptom.** A backup from before 0.4.0 has a mute that was lifted before the upgrade. After a restore the mute is back, and `status` names it.

**Cause.** The [import of mutes](../../design/migration-to-writer-ids.md#mutes) leaves a mark in the server's history, which makes a start ignore the backup's file.
If no peer in reach holds that mark, the start imports the file again.

**Wrong guess.** Such a start seemed to equal the first one after the upgrade, where the file is right. It does not: its disk is restored, which the agent knows from `members.json`.

**Fix.** The import from a restored disk writes entries of another kind. They count until the history has the mark of an import from the original disk, or a client's write for that name.
So a late mark ends them on every replica, without a further write.

Keeping a backup's mutes only in their file would need no new kind, but the next disk loss would lose them.

**Limit.** A snapshot that keeps its `members.json`, against the runbook, imports like the original disk. The two imports are then concurrent and alike, and the mute wins.

**Test.** `late_holder_loses_to_backup_of_earlier_release.py --delete-tables` failed without the fix.
