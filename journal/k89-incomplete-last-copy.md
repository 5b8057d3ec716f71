# K89: an unfinished load is discarded, and recovered rows are shown before they are on disk

The simulator found both. Neither is fixed.

**Symptom.** Acknowledged rows are lost if the owner loses its disk and table while the only other node has loaded just some pages of them.
And rows that an owner has recovered onto a stalled disk vanish if it and all holders then lose their tables.

**Cause.** In both cases no complete copy remains, as in [K27](k27-every-copy-destroyed.md).

| Option | Why not |
| --- | --- |
| Recover from the loaded pages | A page ends at any version, so a transaction would be applied in part. Pages also have the lowest versions, so they cannot tell whether a backup's other rows were stopped since |
| Mask recovered rows until they are on disk | It saves no row, since the disk stores none. Peers have shown them already, and a stalled disk would unroute a healthy server |

A start waits up to 3 s for recovered rows to reach the disk, and acknowledges no write before they have.

**Tests.** `recovered_rows_that_a_stalled_disk_never_stores_are_lost_with_their_last_holder` and `regressions::unfinished_loads` run these cases.
`rows_recovered_onto_a_stalled_disk_survive_the_loss_of_all_tables` is expected to fail.
