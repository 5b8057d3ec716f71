# K1026: a row that moved between apps showed its new version and then its old one

**Found by** a model that tested the release.

**Symptom.** Two lookups within one commit saw that order.

**Cause.** A commit published its apps in the order of their hashes.

**Fix.** An upsert that changes a row's app records the move, in the branch that already searches for a template. The commit publishes the previous apps first, in topological order. A commit without a move is unchanged.

**What remains.** If the moves of one commit form a cycle, as in a swap, one app must be first (K1270). Removing the rows first would give fresh empty answers and break the atomicity of an app, and readers must not wait for the writer.
A copy of the directory would make it one store, at megabytes for each such commit. A delete and a later upsert of one id in the same commit are not ordered either, nor are removals on a table without any space.

**Tests.** `moved_row_goes_back_in_version_between_two_lookups.py`, and `moved_row_is_never_in_two_apps`. `swapped_row_is_never_in_two_apps` shows K1270, which a swap in that script did not in 20 s.
