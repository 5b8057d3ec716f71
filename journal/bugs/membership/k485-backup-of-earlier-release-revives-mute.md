# K485: a backup of an earlier release revives a lifted mute (open)

**Found by** a model that tested the fixes of [K410](k410-start-overwrites-mutes.md) and [K412](k412-mute-during-rollback.md). It is older than both.

**Symptom.** A backup from before 0.4.0 has a mute that was lifted before the upgrade. After a restore the mute is back, and `status` names it.

**Cause.** The [import of mutes](../../design/migration-to-writer-ids.md#mutes) leaves a mark in the server's history, which makes a start ignore the backup's file.
If no peer in reach holds that mark, the start imports the file again.

**Why it stays.** Such a start cannot be told from the first one after the upgrade, where the file is right. Undoing the second import when the first mark arrives was not attempted.

**Tests.** `late_holder_loses_to_backup_of_earlier_release.py --delete-tables`, which is expected to fail.
