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
A head of bounded size cannot list every gap.

**Cost.** Heads have up to 128 ranges instead of 96.

**Tests.** `lost_stop_is_recovered_after_sixty_restarts_and_a_lost_table` and those in `data::gaps`. In `tests/faults`:
`many_restarts_before_recovery_drop_rows.py` and `recovery_drops_rows_after_many_deletes.py`.

## Gaps have kinds

Oldest first was the worst order, since the gap that hides a loss is older than those of all later restarts. Only the table knew which gaps
were harmless, and each reboot forgot that.

**Fix.** The remainder of an epoch's start by 64 now tells whether the owner has kept its table, its intact log, or neither. That needs no field,
and reaches the log and every peer with the version set. The owner closes gaps in that order, so no number of restarts or reboots closes the gap of
a restored, empty or damaged disk. While such a gap is within the retention period, the owner also keeps 150,000 to 300,000 tombstones, which is what a
checkpoint can hold. The mean server of the brief has 173,000 changes in that period, of which about a third are deletes.

| Design without any bound, by reasoning | Why it was not built |
| --- | --- |
| The owner keeps every closed gap, and a returning holder asks before it merges | Each replica would need a handshake with the owner before any merge across many epochs, also when the owner is dead |
| Keep the gaps that contain a dead member's time of death | A cold start and a brief return of the holder both move that time |
| Hashes or a Bloom filter of the evicted ids | An exact set is as large as the tombstones, and a filter fills up at a few times their number |
| Refuse deletes at the bound | A deleted instance would stay routed because of an unrelated dead server |
| A delete removes only the writes that its history has seen | An instance that a client deletes after the disk loss would return with a route |

**What remains.** 96 further disk losses still close the gap. So do 96 reboots after the restore of a whole device, which looks like a reboot itself, and
that restore keeps only 16,384 tombstones. `row_lost_with_a_disk_snapshot_is_recovered_after_more_lost_tables_than_version_ranges` and
`recovery_drops_rows_after_many_deletes.py --lagging --excess` are expected to fail.

**Cost.** An epoch starts up to 64 microseconds after the clock. For the retention period after a disk loss, a stalled write, its first start or the upgrade, an owner
with many deletes has up to 300,000 tombstones in memory and in each checkpoint.

**Tests.** `lost_row_is_recovered_after_more_restarts_than_version_ranges` and `recovery_drops_rows_after_many_deletes.py --lagging` were expected failures.
`lost_row_is_recovered_after_more_lost_tables_than_version_ranges` is new.
