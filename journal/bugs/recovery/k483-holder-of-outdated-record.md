# K483: the holder of an outdated link record gives fresh empty answers (open)

**Found by** a model that tested the fix of [K411](k411-reboot-without-evidence.md). It is older than that fix.

**Symptom.** The peer that holds the outdated record of [K163](k163-old-record-with-clock-ahead.md) returns while the owner pauses. It gave fresh empty answers
for a running instance during the whole pause of 3.5 s.

**Cause.** That peer has really seen the owner die and reboot. Its evidence is of the first reboot, and survives the isolation in which it misses the second.

**Attempt.** [K482](../membership/k482-reboot-makes-peers-stale.md) ties the evidence to the replica's epoch, so it ends when the peer fetches the next epoch. The script's
fresh empty answers then last about 0.1 s. From the code, they still last until the owner answers if the peer has seen that start for 25 s.
Dropping the evidence at each isolation was not tried, since it would make a small side of a cut stale again.

**Test.** `outdated_record_gives_its_holder_fresh_empty_answer.py`, which is expected to fail.

**Another way.** A model that tested the fix of K482 found that a saved death outlasts the owner's return if the observer has restarted, and then passes as evidence of a reboot. 66efb43 gave the same
fresh empty answer, and the first fix of K411 did not. No fix was tried. `restart_with_saved_death_gives_fresh_empty_answer.py` is expected to fail.
