# K354: two missed epochs mask a healthy owner

**Found by** a model that tested the fix of K311. 48949d9 probably caused it, since fd8db26 does not show it.

**Symptom.** An owner restarts with a bulk write in flight while its peers pause, writes once, and restarts again. The peers mask it for 10 to 17 s.

**Cause.** The peer's range of successor epochs started at the first one that it learned, so the held transaction of the missed epoch was never accepted.

**Fix.** The owner announces the first epoch of its **chain**: those between which it has gained only its own consecutive versions. Each of them opened with
all versions that the last one has below it, so they are successors wherever the last one is. The table keeps that epoch and a hash of the last one's versions.
A recovery or another host's log breaks the hash, so no other code has to reset the chain. A peer that holds a transaction below its last successor asks the owner for the chain.

A missed epoch between two known successors used to count as one without proof, like in the first attempt below. It now needs the chain too.

| Attempt | Why it failed |
| --- | --- |
| Accept a missed epoch's transaction if the last successor contains its versions | The script held, but `verdicts_after_an_old_disk_undo_no_lost_write` failed: the missed epoch can have started from an old disk |
| Apply only its stops, and mask nothing (by reasoning) | Fresh answers would show half of a replacement |
| Read the proof from the kinds of the gaps (by reasoning) | A kept table can be that of another host which had the name earlier |

**Cost.** Up to 8 bytes in an epoch's announcement, and 17 in the table.

**What remains.** The peer still masks the owner if it gets no proof within 1.5 s: nobody answers it, or the owner has lost its table or recovered versions in between.
It then holds a change that it cannot order, so a fresh answer could be wrong.

**Tests.** `tests/faults/recovery/restart_after_missed_epoch_masks_healthy_owner.py` fails without the fix. The unit tests are
`transaction_of_a_missed_epoch_is_applied_only_if_that_is_in_the_chain_of_a_successor` and `chain_of_own_epochs_ends_with_any_version_of_another_history`.
`owner_stays_routable_while_its_epoch_query_has_no_answer` is expected to fail.

**In 0.4.0.** The missing proof is the writer's record, and no design avoids the mask. A peer that holds a transaction of an unknown writer, and gets no answer, cannot tell whether that writer follows
the large write or has started from a backup without it. In the second case the transaction's rows may be conflicts, so a fresh route could be wrong. The expected failure is now
`owner_stays_routable_while_the_query_for_its_writer_has_no_answer`.
