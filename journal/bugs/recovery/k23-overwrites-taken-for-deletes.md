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

**Cost.** Up to 8 bytes in each snapshot, and a write of a replica's saved state for each transaction with a delete.

**Tests.** `restart_after_unsaved_verdicts_drops_no_lost_row`, `overwrite_on_an_empty_disk_drops_no_row_of_a_backup`, and in `tests/faults`:
`restart_after_unsaved_verdicts_drops_the_lost_rows.py`, `second_disk_loss_drops_rows_that_nobody_deleted.py`.

## Rows in doubt are kept

A real delete whose key [no peer remembers](k25-failed-write-applied-in-part.md) still dropped every earlier row that the other history lacked. The simulator showed that
one delete suffices, if the answering peer has caught up by a snapshot.

**Fix.** A row now goes only by a delete of its key, a replacement of all rows, or a removal. `DeleteBounds` keeps the last two apart from forgotten deletes, where one
floor had stood for all three. A row in doubt stays with the client's content, and gets a verdict that only a write ends. The bounds have
[times](../identity/k18-replaced-server-undoes-stops.md#write-times), so a row that was written after the last delete is not in doubt.

A property test then found that a third history's write replaced a row in doubt and was routed, although it was older than the delete too. It now inherits the doubt.

That deleted two rules: the one that let a later history replace the log, which also dropped an acknowledged last write, and the checkpoint and rollback of the floor for a replacement.
The simulator no longer excuses a vanished row. After two disk losses and a delete it accepts a row that is marked as in doubt.

**What remains.** A row in doubt has no route until it is written again, and one that was really deleted is listed again. No bounded memory tells the two apart: 2^n sets of n deleted ids
need n bits. `recovery_drops_rows_after_many_deletes.py --lagging --excess` expects the route, and fails.

**Cost.** Up to 32 more bytes in each snapshot, and one more version for each replacement that changes a row.

**Tests.** `delete_whose_key_peers_have_evicted_leaves_the_rows_of_a_backup_unroutable_until_written_again`, whose scenario was an expected failure,
`replacement_of_all_rows_supersedes_exactly_the_earlier_writes`, and `recovery_drops_rows_after_many_deletes.py --lagging --excess --rewrite`, which fails without the fix.

## A second peer has the key

A model found seed 242002319, with `duplicate-name,clock-step-with-disk-loss`. The first peer to answer had caught up by a snapshot, so a deleted row became a row in doubt.
The second sent its tombstone, which the owner ignored because it had that version by then. A tombstone now deletes an earlier row in doubt even so
(`tombstone_from_a_second_peer_deletes_a_row_in_doubt`).

The owner still asks no further peer for the sake of a row in doubt, so the checkers still accept such rows after two disk losses and a delete.

## A failed write in a backup

A model found seed 249230703, in which one disk loss suffices. The backup holds a failed write of a row, which the peers' history lacks. A client has since written and deleted
that row, and the peer that answers has forgotten the key. The row is then in doubt. The checkers accept that only after two disk losses, so they report P2. They also report a
row in doubt whose content is older than the deleted row's, as in seed 280000959. Both checks were left as they are.

| Rejected, by reasoning | Why |
| --- | --- |
| Ask every peer before a row is put in doubt | It helps only while some peer has neither restarted nor caught up by a snapshot |
| Count a failed write's versions as seen in the next epoch | The owner can replay that write with no peer in reach, and then has other rows than its peers under equal versions. That makes the rare repair of [K22](k22-failed-write-in-closed-gap.md) the usual one, to remove a row that has no route |

`failed_write_in_a_backup_does_not_list_a_row_that_was_deleted_since` is expected to fail.
