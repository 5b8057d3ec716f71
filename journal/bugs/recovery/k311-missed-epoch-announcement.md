# K311: a peer that misses an epoch's announcement masks a healthy owner

**Found by** a model that tested [successors](../capacity/k192-held-move-of-starting-row.md#successors), which caused it.

**How it showed.** Two peers paused for 3 s while an owner restarted with a bulk write on a slow link. After the owner's next write, one of them gave stale answers
for an unchanged app for 10 to 15 s.

**Cause.** Only the announcement or a page proved a successor. The announcement is sent once, and a peer gets no page while its neighbor is still fetching. So the transaction
was held for 1.5 s, and the owner was then masked until the merge ended.

**Fix.** While a transaction is held, the node asks for the epoch every 300 ms (`sync/epoch_queries.rs`). The owner and any neighbor that knows a later epoch answer with its
versions, which are judged like those of a page.

**What failed.** Asking only the owner left the same masking in 4 of 4 runs when the owner paused directly after its write.

**Cost.** Two payloads in wire format 3. A held owner causes at most four queries to nine nodes each. If none of them answers for 1.5 s, the node cannot tell a restart from
a lost disk, and masks the owner until the merge as before.

**Tests.** `tests/faults/recovery/missed_epoch_announcement_masks_healthy_owner.py`, also with `--pause-owner`, and `epoch_is_queried_while_a_transaction_is_held`.
