# A missed bulk delete or rewrite never merged on a half-empty tmpfs

**Found by** two models that tested storage and large sizes on 26a8a18.

**Symptom.** After a cut or a restart, a node masked a healthy owner without end, although the result was no larger than its table.

**Cause.** A merge was one commit, and reserved a new record and a trie path for every row that it wrote or dropped.

**Fix.** If that reservation fails and an estimate says that the result fits, the node makes the owner's routes last known and merges in several commits:
deletes, then rows that do not grow, then the rest. It reserves row by row, and commits or compacts when that fails. All of it is one step,
so listings and watches see the merge whole. Pages above the staging limit stay staged if an archive would not fit beside them.

Deleting the rewritten rows first would need less space, but watchers would see those deletes. A first version hid the owner instead,
which took healthy routes away after half of the kills of `storage_kill_load.py --full`.

**Cost.** Lookups of that owner are stale during the step, and can have a part of the merge. A kill within it, or an estimate that proves too low, leaves the owner
[last known](k127-kill-on-full-table-loses-routes.md) until it is fetched again. Staged pages can take as much memory as the table's file system has, up to 600 MiB.

**Tests.** `missed_deletes_rewrites_and_replacements_merge_without_space_for_a_second_copy`, `missed_deletes_need_more_space_than_the_table_has.py`
and `missed_rewrite_never_merges_on_half_empty_table.py`.
