# K320: a restart made an unverified reboot look verified

**Found by** a model that tested the fix of [K163](k163-old-record-with-clock-ahead.md).

**Symptom.** An agent that restarted beside an outdated link record gave fresh empty answers for a running instance, until its paused owner resumed.

**Cause.** The mark of an unverified reboot was set only while the rows were shown, and was not saved. After the restart they were already hidden.

**Fix.** The mark is saved with the table before the rows are hidden, in the unused field of saved state 2. It ends when the rows are routed again or the epoch
changes, and no longer with any record of the old boot, after which the outdated one could arrive again.

**Cost.** None in space. A restart no longer ends K163's stale empty answers early.

**Test.** `restart_beside_outdated_record_gives_fresh_empty_answer.py` fails without the fix.
