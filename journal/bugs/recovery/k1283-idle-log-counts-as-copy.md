# K1283: an idle log of 0.4.0 counted as a copy

**Found by** a model that tested the fix of K1144.

**Symptom.** After an upgrade without the table beside a dead member, all rows were conflicts.

**Cause.** That release's rename left the change time after the modification time.

**Fix.** The times count only if `members.json` says that its writer keeps them equal.

**Tests.** `idle_log_of_0_4_0_counts_as_backup.py`.
