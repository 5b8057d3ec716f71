# A kill during a write prevents all earlier reverts

**Found by** a model that killed an agent under four writing clients.

**Symptom.** After 6 of 17 kills, a revert to a version from before those writes got 409 `history_too_short`. The API names only a power loss and a recovery as causes of a gap.

**Cause.** A transaction reaches the log before its frame reaches `history.log`. Only the reply waits for the frame, so a kill between the two leaves rows that no frame explains.

**Fix.** A start whose rows are ahead of the last frame derives one frame from two further passes over the log, with the actors and commit times.
It is used only if its changes turn the last frame's digest into the current one. The passes have not been timed on a large log.

**State.** The gap remains in these cases, which have no expected-failure test:

| Case | Next step |
| --- | --- |
| A compaction has put the changes into the log's checkpoint | Let a compaction wait for the history |
| The history has no frame, or a torn last one | Derive from the last intact frame. The test of damaged histories expects 409 there |
| The owner has been removed, or a changed key has siblings | Derive the standings too |
| Over 100,000 rows or missing changes | Derive on the history's thread, so that the start is not delayed |

**Test.** `tests/faults/api/kill_during_write_prevents_revert.py`, and `start_derives_the_missing_end_of_the_history_from_the_log`.
