# K1006: the runbook's second backup went into the first

**Found by** a model that ran the runbook's commands.

**Symptom.** A restore installed the first backup ever made, which lost a row and revived a stop.

**Cause.** `cp -a SOURCE TARGET` copies into `TARGET` if that exists. The restore's `mv` had the same mistake, and failed at the third restore.

**Fix.** Each backup gets a new directory, and a link names it once it is complete and synced. The restore uses `-T`.

**Options.** `cp -aT` into one directory mixes two backups, and an interrupted copy destroys the last good one. `tar` reports a failure whenever the log grows meanwhile.

**Cost.** The operator deletes old backups.

**Test.** `repeated_backup_restores_the_first_copy.py` runs the runbook's own commands.
