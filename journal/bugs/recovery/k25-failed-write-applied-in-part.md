# K25: a failed write in a backup stayed applied in part

It was a documented limit. A model reproduced it on real agents.

**Symptom.** A backup held a failed transaction that stopped one instance and started another. The owner later deleted an unrelated row, and
then started from the backup during a cut. After the heal the stop was in effect everywhere, and the new row was gone.

**Cause.** Peers knew of a delete, but not its key. So every earlier row that they lacked was in doubt, and was dropped.

**Fix.** An owner that reaches no majority no longer shows the write. That left the case of a lagging majority. It also made the fix of
[K18](../identity/k18-replaced-server-undoes-stops.md) lose data: one delete on a replacement dropped all rows that the original had added during its cut.

So each replica keeps the keys of the last 64 deletes that it has applied, and adds them as tombstones to its reply to the owner. Only older
deletes put rows in doubt. The failed write then takes effect whole, as it already did without a delete. A replacement of all rows must still
cover unknown keys, so the first one of a process now always has its marker, which replicas count as a delete without a key.

A model that tested this fix found that it missed the likeliest case: a restart on the remounted volume, which unites the log with the owner's own
table. So the owner keeps its own last 64 deletes in the table too, while they fit. `tests/faults/recovery/unrelated_delete_drops_restored_row.py` shows that.

The variant with 50 restarts is [K22](k22-failed-write-in-closed-gap.md).

**What remains.** Rows are still [in doubt](k23-overwrites-taken-for-deletes.md#rows-in-doubt-are-kept), though no longer dropped, after more than 64 deletes, or if the peer that answers has restarted or has caught up by a snapshot
since a delete. A peer does not save the keys, which would take 4 KiB of table writes for each delete in the fleet.

**Cost.** About 4 KiB of memory for each owner, so 12 MB at 3,000 servers, and one more version for a process's first replacement.

**Tests.** `deletes_on_an_empty_disk_drop_only_their_rows_of_a_backup`, `replacement_that_deletes_known_rows_also_deletes_those_of_a_backup`, and
`tests/faults/recovery/failed_write_in_backup_stays_applied_in_part.py`, also with `--lagging`. `failed_write_in_a_backup_does_not_take_effect_in_part`
relied on peers forgetting one delete's key, and now deletes 65 keys.
