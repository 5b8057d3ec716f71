# K490: an outdated removal deletes the rows of a server that has returned

**Found by** a model that tested the fix of [K360](k360-removed-rows-from-nearer-peer.md). It is older than that fix.

**Symptom.** A removed server returns with its disk, and later loses it. Its start first reaches peers that have the removal and have missed the return, and is ready before
it reaches a peer that has seen the return. Its rows from before the removal are then deleted on all servers.

**Cause,** from reading the code. The start records the removal's `version_end` as its `removal_end`. The revocation does not lower that bound, so a recovery takes the rows below it for deleted.

**Open.** No fix was built. The bound is in the log and in every snapshot, and it only rises. A fix needs it to name its removal, so that a revocation can cancel it.

**Test.** `tests/faults/identity/outdated_removal_deletes_recovered_rows.py --removal-first`, expected to fail.
