# K485: a backup of an earlier release revives a lifted mute (open)

**Found by** a model that tested the fixes of [K410](k410-start-overwrites-mutes.md) and [K412](k412-mute-during-rollback.md). It is older than both.

**Symptom.** A backup from 0.1.0 or 0.2.0 has a mute that was lifted on that release. After the upgrade and a restore the mute is back, and `status` names it.

**Cause.** Earlier releases keep no sequence, so the backup and the peers' copy tie.

- If the mute was set and lifted during a rollback, the upgrade finds the saved names and keeps their sequence. The backup has it too, and then takes the next.
- If the last holder returns after the start, both the upgraded list and the backup's have the sequence 1.

**Why it stays.** No fix was attempted. No file says which of two lists of an earlier release is later.

**Tests.** `backup_revives_mute_lifted_during_rollback.py` and `late_holder_loses_to_backup_of_earlier_release.py`, which are expected to fail.
