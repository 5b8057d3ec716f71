# K126: a table that had once been full kept refusing writes

**Found by** a model that checked recorded histories.

**Symptom.** After 3 GiB of rows had been removed, a table of 150 MB gave 507 to every owner beyond its fair share.

**Cause.** The limit of 3 GiB counted the heap's highest offset, which deletes do not lower.

**Fix.** It counts the bytes that are not free for reuse, as the limit on the file system already did.

**Cost.** Free blocks and the agent's private indexes no longer count, so the table's memory can exceed 3 GiB by those.

**Test.** `deleted_rows_no_longer_count_against_the_byte_limit`.
