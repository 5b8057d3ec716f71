# K352: after two removals, a backup undoes a stop

**Found by** a model that tested the new removal mechanism. 0.2.0 shows it too.

**Symptom.** A name is removed twice. A backup from before the first removal is restored without a reboot, and an instance that was stopped after it is routed.

**Cause,** from reading the code. `has_outdated_rows` checks only the last purged version, which the second removal raises and the backup then recovers.

**Open.** No fix was tried.

**Test.** `tests/faults/second_removal_lets_backup_undo_stop.py`, expected to fail.
