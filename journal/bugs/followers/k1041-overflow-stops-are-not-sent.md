# K1041: followers missed the stops of an upstream whose own rows exceeded its table

**Found by** a model that tested followers.

**Symptom.** One follower kept a stopped instance as last known, and another got it back after it had shown the stop.

**Cause.** While own rows are in private memory, a stop withdraws the table's outdated row without an event or a recorded dot. The upstream still sent versions that included the stop.

**Fix.** While that lasts, each change makes followers fetch the owner, and the fetch reads the withdrawals from the table. Followers of 0.4.0 gain that too. A follower also hides a row for which an upstream sends a lower version of the same writer, whatever its versions claim.

**Cost.** One fetch of the upstream's own rows for each batch of changes, only while its table is full.

**Tests.** `follower_undoes_stop_of_upstream_with_full_table.py`, `upstream_whose_table_is_behind_its_versions_makes_no_version_go_backward`.
