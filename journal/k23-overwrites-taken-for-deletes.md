# K23: recovery dropped rows that nobody had deleted

A model that tested the write path found the first trigger, and one that reproduced the known limits the second.

**Symptom.** After a disk loss, two verdicts on a full disk and a restart deleted all lost rows from every node. And after one start on
an empty directory, in which a row was written twice, the real disk's rows that no peer had were deleted.

**Cause.** A replica keeps no tombstone below its watermark. So the union of two histories took every version that only the other one had
seen, and no longer held, for the delete of an unknown key, and dropped all earlier rows that this could have covered. An overwritten
version looks the same.

**Fix.** Replicas, snapshots and the saved state carry `delete_end`, the end of the highest delete. `find_doubt_end` counts only the versions
below it. The recovery from a peer, the union of the log with the table, and the rule that lets a later history replace the log all use
that one function. The log does not store the value: replay derives it from the tombstones and their floor, so the log's format is unchanged.

The simulator excused any vanished row after two disk losses. It now also requires a delete or a replacement.

**What remains.** A real delete whose key [no peer remembers](k25-failed-write-applied-in-part.md) still puts the earlier rows in doubt that the
other history lacks. This takes rows that no peer of the second run had, and a return to their disk. Keeping them would route deleted instances, and
memory cannot hold every deleted key. The owner logs the rows that it drops, and
`delete_whose_key_peers_have_evicted_drops_no_other_row_of_a_backup` shows the case.

**Cost.** Up to 8 bytes in each snapshot, and a write of a replica's saved state for each transaction with a delete.

**Tests.** `restart_after_unsaved_verdicts_drops_no_lost_row`, `overwrite_on_an_empty_disk_drops_no_row_of_a_backup`, and in `tests/faults`:
`restart_after_unsaved_verdicts_drops_the_lost_rows.py`, `second_disk_loss_drops_rows_that_nobody_deleted.py`.
