# K24: many restarts or deletes before a recovery dropped rows

It was a documented limit. Two models reproduced it on real agents, and one found that it also undid a stop.

**Symptom.** An owner started from a backup while the holder of its lost writes was away. After 25 restarts with writes and a lost table, or
after 33,000 deletes, the holder's return deleted the lost rows everywhere.

**Cause.** The owner closed the oldest gaps of its versions above 48 ranges, however recent, and the holder then took its changes for
superseded. And above 32,768 tombstones the owner replaces the oldest with a floor, below which it drops every row with an unknown key.

**Fix.** A gap that may hide a loss now stays open for the retention period, up to 128 ranges. An owner that reaches no majority now accepts
no deletes before it has recovered.

512 ranges would not fit: the heads of 3,000 such owners take 11 MB, and a control message has 4 MiB.

**What remains.** Beside a majority that lacks the lost writes, both bounds can still be reached. Rows below the floor are now
[kept in doubt](k23-overwrites-taken-for-deletes.md#rows-in-doubt-are-kept). Changes in a closed gap are still dropped, since their holder cannot tell that the owner lacks them.
A head of bounded size cannot list every gap. `lost_row_is_recovered_after_more_restarts_than_version_ranges` is expected to fail.

**Cost.** Heads have up to 128 ranges instead of 96.

**Tests.** `lost_stop_is_recovered_after_sixty_restarts_and_a_lost_table` and those in `data::gaps`. In `tests/faults`:
`many_restarts_before_recovery_drop_rows.py` and `recovery_drops_rows_after_many_deletes.py`, whose `--lagging` shows the remainder.
