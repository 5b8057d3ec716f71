# K354: two missed epochs mask a healthy owner

**Found by** a model that tested the fix of K311. 48949d9 probably caused it, since fd8db26 does not show it.

**Symptom.** An owner restarts with a bulk write in flight while its peers pause, writes once, and restarts again. The peers mask it for 10 to 17 s.

**Cause,** from reading the code. The peer's range of successor epochs starts at the newest one that it learns, so the held transaction of the epoch in between is never accepted.

**Open.** An attempt accepted a missed epoch's transaction if the last successor contains its versions. The script held, but `verdicts_after_an_old_disk_undo_no_lost_write`
failed: the missed epoch can have started from an old disk. A fix needs proof that the missed epoch itself had all the replica's versions.

**Test.** `tests/faults/restart_after_missed_epoch_masks_healthy_owner.py`, expected to fail.
