# A kill during a write prevents all earlier reverts

**Found by** a model that killed an agent under four writing clients.

**Symptom.** After 6 of 17 kills, a revert to a version from before those writes got 409 `history_too_short`. The API names only a power loss and a recovery as causes of a gap.

**Cause.** A transaction reaches the log before its frame reaches `history.log`. Only the reply waits for the frame, so a kill between the two leaves rows that no frame explains.

**Fix.** A start whose rows are ahead of the last intact frame derives one frame from two further passes over the log, with the actors and commit times.
It applies the entries of the changed keys to a private replica with a recorder, and requires the log to have exactly the table's dots. The frame starts at the last stored one or
at the log's checkpoint, whichever is later, and its first digest is computed backward. So the usual comparison of neighboring frames finds any gap that remains.
Before a compaction, the log's thread writes the pending frames itself. The passes have not been timed on a large log.

**The first fix** computed the rows without the merge rule, and verified them forward from the last frame. It left a gap for a history without a frame or with a torn one, a removed
owner, a key with siblings, over 100,000 rows, and a compaction.

| Rejected | Reason |
| --- | --- |
| Write the frame ahead of the log | Its end digest and its earlier rows are known only when the transaction is applied |
| Keep the pending frames in the table | They would take space from rows, and be lost with the table |
| A compaction waits up to 100 ms for the history's thread | A starved thread leaves the gap |

A gap remains if the history cannot be written, as on a nearly full disk, and the log is compacted before the kill. The storage manual states that.

**Tests.** `tests/faults/api/kill_during_write_prevents_revert.py`, `kill_after_compaction_prevents_revert.py`, and `start_derives_*`. None has a removed owner.
