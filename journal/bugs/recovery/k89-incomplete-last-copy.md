# K89: an unfinished load is discarded, and recovered rows are shown before they are on disk

The simulator found both. The [checkpoint](../../design/checkpoint.md) fixes the second, and the first if the loading node has only rebooted.
If that node has an empty disk too, both disks of the fleet are lost, and the attempts below still apply.

**Symptom.** Acknowledged rows are lost if the owner loses its disk and table while the only other node has loaded just some pages of them.
And rows that an owner has recovered onto a stalled disk vanish if it and all holders then lose their tables.

**Cause.** In both cases no complete copy remains, as in [K27](../identity/k27-every-copy-destroyed.md).

| Attempt | Result in the simulator |
| --- | --- |
| When the owner asks, record the versions of the loaded pages and answer with them | The owner shows a transaction of 200 rows up to the 104th, which breaks atomicity. Ending at a whole transaction would not help: an earlier one lacks the rows that unloaded versions have overwritten, and a backup would take those for deleted |
| Let the start wait for the disk without a limit | Four tests fail, three of them because a healthy server with a stalled disk has no routes. It cannot save a row, since that disk stores none |

Neither was kept.

A start waits up to 3 s for recovered rows to reach the disk, and acknowledges no write before they have.

**Tests.** `recovered_rows_that_a_stalled_disk_never_stores_are_lost_with_their_last_holder` and `regressions::unfinished_loads` run these cases.
`rows_recovered_onto_a_stalled_disk_survive_the_loss_of_all_tables` holds now. `rows_of_an_unfinished_first_load_survive_the_loss_of_their_owner` is expected to fail.
