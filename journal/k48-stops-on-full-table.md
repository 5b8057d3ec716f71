# Stops and deletes got no reply on a full tmpfs

**Found by** two models that tested storage and the documented limits of 26a8a18.

**Symptom.** A write of 2,000 stops, and the deletes that would have freed its space, were never acknowledged.

**Cause.** Own changes that did not fit were copied to the table in the order of their ids, 1,000 at a time, each time beside the rows that they replace.

**Fix.** They are copied once their result fits, deletes first and row by row, like a [merge without space](k46-merge-needs-second-copy.md).
A stop reserves no trie path, so it fits wherever the last running row did. An error instead of the reply would have been wrong, since the write is committed.

**Cost.** While over 1,000 such changes are copied, listings omit the server's own rows. Its stale answers can have a part of the changes.

**What remains.** If a committed change adds bytes that the table does not have, it and later changes get no reply until space is freed, which deletes can do.

**Tests.** `own_deletes_wait_forever_behind_a_stop_that_does_not_fit.py` and `stops_get_no_reply_on_full_table_file_system.py`.
