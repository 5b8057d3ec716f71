# Two interrupted starts discarded a valid table

**Found by** two models that tested storage and request histories of 26a8a18.

**Symptom.** After two kills during the restore, the third start had no rows and no last known routes.

**Cause.** A counter of unfinished restores guarded against a table whose content crashes the agent. It could not tell a crash from a signal.

**Fix.** The counter is gone. A restore that panics invalidates the table's saved state, so the next start builds a new table.

**Cost.** If restoring a table exhausts the memory limit at every start, an operator must delete the table.

**Tests.** `table_whose_restore_panics_is_not_resumed_again`, `two_interrupted_starts_discard_the_table.py` and `two_kills_during_start_discard_the_table.py`.
