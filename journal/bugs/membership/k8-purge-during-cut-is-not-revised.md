# Tables differed after a cut that outlasted the retention period

**Found by** a model that tested membership.

**Symptom.** One side of a long cut purged the other side's owners, some of which died shortly before the heal. Two minutes after it,
one side had 6 rows and the other none.

**Cause.** A node took a later time of death only from a newer link record. A leaf issues no record during a cut.

**Fix.** Anti-entropy also requests the entry of a member whose retention has ended here and that the neighbor still lists. If the
neighbor dates the death later, the node cancels the purge and fetches the rows. The difference must be at least 9 s, the most by
which connected nodes differ. Otherwise each ordinary purge would be undone by a neighbor that is about to make it too.

**Cost.** One more entry in each round while two nodes disagree.

**Tests.** `owner_that_outlives_its_purge_across_a_cut_is_fetched_again`, and `tests/faults/membership/purge_during_cut_is_not_revised_after_heal.py`.
