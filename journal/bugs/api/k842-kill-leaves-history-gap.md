# A kill during a write prevents all earlier reverts

**Found by** a model that killed an agent under four writing clients.

**Symptom.** After 6 of 17 kills, a revert to a version from before those writes got 409 `history_too_short`. The API names only a power loss and a recovery as causes of a gap.

**Probable cause.** A transaction reaches the log before its frame reaches `history.log`. Only the reply waits for the frame, so a kill between the two leaves rows that no frame explains.

**State.** Open. The start could derive the missing frames while it replays the log, which has both the earlier and the later rows then.

**Test.** `tests/faults/api/kill_during_write_prevents_revert.py`.
