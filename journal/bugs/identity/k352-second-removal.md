# K352: after two removals, a backup undoes a stop

**Found by** a model that tested the new removal mechanism. 0.2.0 shows it too.

**Symptom.** A name is removed twice. A backup from before the first removal is restored without a reboot, and an instance that was stopped after it is routed.

**Cause.** The owner checked only the last purged version, which the second removal raised and the backup then recovered.

**Fix.** A removal keeps the end of each purged copy that a later one does not include.
The owner unroutes its rows below the highest end that it lacks, so the rows of the second history stay routed.

**Cost.** Up to 8 ends of 8 bytes in a removal. A peer that purges a copy with another end floods the removal once more.

**What remains.** From the code: beyond 8 ends the lowest is dropped, and of two removals that are issued across a cut only the greater keeps its ends. Either matters only to a backup that
recovers every copy whose end is kept.

**Tests.** `tests/faults/identity/second_removal_lets_backup_undo_stop.py`, which failed without the fix, and `backup_from_before_the_first_of_two_removals_undoes_no_stop` in the simulator.
