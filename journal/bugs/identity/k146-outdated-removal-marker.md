# An outdated marker purged a server that had rejoined

**Found by** a model that tested the fixes of the start.

**Symptom.** A server was removed and rejoined while one agent was down or cut off. It then lost its disk, and its holders restarted. The absent
agent's marker purged their copies, so the owner recovered no row. [Stored markers](k6-absent-peer-undoes-removal.md) had added the case without a cut.

**Cause.** A record that is restored from a table has the sequence 0, which any marker outranks.

**Fix.** The table keeps the sequence of each member's last record. A node that gets an earlier marker floods its restored record with a
sequence between the two, which cancels the purge everywhere. A marker of a restored record has no sequence, and is compared by epoch.

| Rejected, by reasoning | Why |
| --- | --- |
| Ignore the marker | The link maps never agree, and the owner still gets the marker |
| Flood the exact sequence | A restored record has no links, and would keep the real one out |

The saved sequence of a live member is rounded. With that alone the script failed in one of three runs, probably because an owner that resumes
can outrank its marker by one record. It now skips sequences after a long pause. Saving the exact sequence was built and dropped: with a write to the table for
each record, `hosts_that_lose_only_their_own_region_stay_routed_through_few_links` failed in 2 of 20 seeds, by a mechanism that was not traced.

**Cost.** A restarted peer can cancel a removal on a node that has missed the member's last records. It must then be repeated.

**What remains.** A server that is removed across a cut skips nothing. If its holders restart before they see its death, the marker still applies;
`marker_from_the_other_side_of_a_cut_purges_no_row` is expected to fail. From the code, so it does for an owner with an empty disk that gets it before a holder has canceled it.

**Tests.** `marker_from_before_a_rejoin_purges_no_row`, which failed without the fix, and `outdated_removal_purges_rejoined_server.py`, also with `--cut`.

**A regression of this fix,** found by a model that tested it: a new removal counted as outdated if the server's last run had written nothing. A marker without a sequence
is now outdated only by an epoch above its record's `committed_end`. Requiring a later write instead purged a server that had rejoined.
A marker from `members.json` has no such value, and can still be canceled. `removal_is_canceled_by_epoch_without_writes.py` fails without that.

## One value for each removal

**Found by** a model that ran new simulator seeds (230006863), and one that read the rules above.

**Symptoms.** A removal across a cut purged writes that were acknowledged after it. Another was canceled by any link record that the remover had missed.
In the seed, peers purged their copies although the owner had returned with its disk, and showed older versions after that disk was damaged.

**Cause.** A removal was a flag on a link record, so record sequences decided what it purged. Those say nothing about rows, and no table has them exactly.

**Fix.** A removal is now a value of its own that merges by its maximum. It names the copies that it covers, and a node with a later copy revokes it.
A copy that a node already held at the removal is covered too, by the removal's age on monotonic clocks. That replaces the saved and skipped sequences,
the superseding records, the comparison by epoch, and the jump above a marker.

**The expected failure was wrong.** In `marker_from_the_other_side_of_a_cut_purges_no_row` the owner wrote nothing and died at the moment of its removal.
Had it died just before, every node would have the same inputs, and the removal would have to purge it. Its replacement acknowledges a write after the removal.

| Rejected, by reasoning | Why |
| --- | --- |
| Compare write times with the remover's wall clock | A fast clock discards acknowledged writes |
| Compare the removal with the time of the death | A node can fetch later rows of a member that it has long counted as dead |
| The owner recovers from a covered copy and drops its rows | Those versions then count as deleted, also if a later holder has them validly |

**Cost.** Two fields in each link map entry. A removal is revoked, and must be repeated, if a node has versions that the remover lacks and cannot show
that it had them before: for example, if the member died across a cut less than 7 s before its removal.

**Tests.** In the simulator's `stored_removals.rs`: `removal_on_the_other_side_of_a_cut_purges_no_later_write`, `outdated_removal_does_not_replace_an_owner_that_has_resumed`,
`removal_covers_earlier_writes_and_records_that_a_cut_has_hidden`, `running_backup_unroutes_its_rows_when_it_learns_of_a_removal`, and for the seed
`peers_keep_their_copies_if_the_owner_has_returned_with_its_rows`.

The rule by age [was later deleted](k340-removal-purges-by-age.md).
