# K19: with the clock behind, a delete and a restart dropped all lost rows

A model that tested the write path found it.

**Symptom.** An owner started from a backup with its clock an hour behind, and a client deleted one row. The agent restarted while the lost
rows arrived. All 5,000 were then deleted on every node.

**Cause.** Restatement moved the tombstone above the lost versions and committed that to the table, before any checkpoint. The table kept
no tombstone below the watermark. The next start found a delete that the log lacked and whose key was unknown, so all earlier rows were in doubt.
The fix of [K23](k23-overwrites-taken-for-deletes.md) does not help, since this delete is real.

**Fix.** The table keeps the tombstones from `first_unlogged_version` on until a checkpoint has them. A tombstone floor that moves is now
recorded as a delete without a tombstone, so a replacement of all rows still covers the lost ones after a restart.

A checkpoint before the recovery would have narrowed the window, but not on a full or stalled disk.

**Cost.** Up to 32,768 tombstones in the table, until its next update after the checkpoint.

**Tests.** `restart_between_a_restatement_and_its_checkpoint_drops_only_deleted_rows`, and
`tests/faults/recovery/restart_during_recovery_with_clock_behind_drops_the_lost_rows.py`.
