# K486: a revoked removal discards current mutes

**Found by** a model that tested the fix of [K480](k480-second-replacement-adopts-mutes.md), which widened it from one removal to any number.

**Symptom.** A server outlives a removal that the only holder of its mutes has missed, and then loses its disk. It routes to the owner that it had muted.

**Cause,** from reading the code. `topology/mutes.rs` ends the mutes at any later removal, also at one that is revoked.

**Open.** No fix was tried. K480's stays, since that bug gave fresh empty answers without a disk loss.

**Test.** `tests/faults/identity/revoked_removal_discards_mutes_of_late_holder.py` is expected to fail.
