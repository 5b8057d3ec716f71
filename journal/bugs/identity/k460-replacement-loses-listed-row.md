# K460: a heal deleted a row that both hosts of one name listed

**Found by** a model that tested the operator's tools. 0.2.0 did not have the bug.

**Symptom.** A cut-off server was replaced, and the replacement wrote a row again. The original then repeated its `apply --replace`, which listed that row unchanged. After the heal no node had the row.

**Cause.** The original's row won, since its `apply --replace` was later, but it still had a version that the other history had overwritten. `finish_merge` deleted it for that reason.
`rewrite_winners` took the missing row for a client's change of the key, and dropped the winner.

**Fix.** A winner that is current before `finish_merge` stays current after it, if the other history holds a row for its key.

**Unchanged.** If the other history has deleted the key, the delete wins: as K18 says, a repeated `running` has the time of the first. Keeping every winner would also restore rows that won in the log's replay
and that a peer's history has deleted since.

**Cost.** One hash for each winner of a recovery, and up to two row lookups.

**Tests.** `row_that_a_later_replacement_lists_wins_over_an_overwrite_in_the_other_history` and `tests/faults/identity/replacement_across_cut_deletes_listed_row.py`.

**Open.** A model that tested the fix showed that delete on real agents. 0.2.0 kept the row, and `docs/guarantees.md` promises that the later write wins. No fix beyond the above was tried.
`earlier_delete_beats_later_replacement_across_cut.py` is expected to fail.
