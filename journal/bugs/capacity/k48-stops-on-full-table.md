# Stops and deletes got no reply on a full tmpfs

**Found by** two models that tested storage and the documented limits of 26a8a18.

**Symptom.** A write of 2,000 stops, and the deletes that would have freed its space, were never acknowledged.

**Cause.** Own changes that did not fit were copied to the table in the order of their ids, 1,000 at a time, each time beside the rows that they replace.

**Fix.** They are copied once their result fits, deletes first and row by row, like a [merge without space](k46-merge-needs-second-copy.md).
A stop reserves no trie path, so it fits wherever the last running row did. An error instead of the reply would have been wrong, since the write is committed.

**Cost.** While over 1,000 such changes are copied, listings omit the server's own rows. Its stale answers can have a part of the changes.

**Second cause.** A model that tested the fix let 900 leases expire on a full table. Their verdicts add bytes, so nothing was copied, and a later stop
again got no reply. A write now waits only for the attempt to copy it. If the changes do not fit it is acknowledged: it is durable, peers
have it, its stops have withdrawn their rows, and the owner's lookups are stale. That deleted the comparison of each write with the outdated rows.
Copying only the changes that fit would have left replacements and renewals of expired rows waiting, until they used up the pending writes.

The owner's listings omit its rows meanwhile, since they would show older ones than it has acknowledged ([K122](../api/k122-own-rows-exceed-the-table.md)).

**Tests.** `own_deletes_wait_forever_behind_a_stop_that_does_not_fit.py`, `stops_get_no_reply_on_full_table_file_system.py`, and
`stop_gets_no_reply_after_expiries_on_full_table.py`, which failed with the first fix. Two of the simulator's
cases in `regressions/full_tables.rs` expected no reply, and now expect one.
