# K412: a restore lost a mute that was set during a rollback

Obsolete: release 0.4.0 has no rollback.

**Found by** a model that tested the fix of K322.

**Symptom.** A server was backed up, rolled back, muted an owner and was upgraded. After a restore it routed to that owner, although every peer had the mute.

**Cause.** Earlier releases change `muted.json` without `mute-sequence.json`, so the backup and the peers had different names under one sequence.

**Fix.** The sequence is saved with its names. If `muted.json` has others, they get the next sequence once the agent is ready. That generalizes K322's rule, and
also covers an empty list, so a backup no longer revives a mute that was lifted before the upgrade. Raising the sequence in `downgrade-log` was rejected,
since it misses a backup from during the rollback.

**Cost.** The names are stored twice.

**Tests.** `backup_loses_mute_set_during_rollback.py` and `backup_revives_mute_lifted_before_upgrade.py` fail without the fix.
