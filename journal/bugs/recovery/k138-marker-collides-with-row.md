# K138: a replacement that deleted the row `unlisted-0` corrupted the log

A model that checked request histories found it.

**Symptom.** After such a replacement and a reboot, the owner had lost every later acknowledged write.

**Cause.** A replacement's marker was the delete of a valid id that the request did not list. If a row had that id, the transaction deleted it twice. Replay refuses
duplicate ids, and so took the frame for corrupt. A client's own delete of such an id also counted as a replacement.

**Fix.** The marker's id begins with `*`, which no client can write. It is the only change that the owner adds to a write besides the deletes of stored rows.
It also moves to a transaction of its own at the byte limit, where it had made a legal replacement too large.

**What remains.** A log that an earlier release has damaged in this way stays unreadable from that frame on.

**Cost.** None.

**Test.** `tests/faults/recovery/replacement_marker_collides_with_row_id.py`, which fails without the fix.
