# K26: a backup undid a replacement of exactly 250,000 rows

The simulator's journal listed it as open, and a model reproduced it on real agents.

**Symptom.** An owner on an empty disk replaced its rows with 250,000 others. After a backup was restored, a row that only the backup had was routed again.

**Cause.** A replacement deletes a marker id, so that peers know that unknown rows are gone. A full transaction had no room for it, and it was skipped.

**Fix.** The marker then follows as a second transaction in the same log write, and the acknowledgement waits for both. Raising the limit by one
would have made the log unreadable for the previous release.

One attempt also raised the tombstone floor to the end of the replacement. Four of 3,851 simulator seeds then lost rows: the checkpoint had the
floor, the replacement's own frame was corrupt, and recovery dropped its rows. The floor stays at the process's first epoch.

**Cost.** One more transaction for a replacement of that size.

**Test.** `tests/faults/recovery/largest_replacement_is_undone_by_backup.py`.
