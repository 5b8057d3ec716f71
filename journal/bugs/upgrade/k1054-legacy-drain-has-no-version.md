# K1054, K1152: a drain of 0.3.0 had no version

**Found by** a model that tested the upgrade from 0.3.0.

**Symptom.** A wait was complete while peers still routed to the server (K1054). An undrain from an abandoned upgrade lifted a later drain (K1152).

**Cause.** The drain was a register beside the versions, which only anti-entropy carried, and which any drain or undrain of a writer superseded.

**Fix.** Once its recovery is over, an owner that has only such a drain repeats it as a write. It is then flooded and waited for like any other, and holds against a concurrent undrain. A wait begins after that write.

**Cost.** One version. A drained backup of 0.3.0 that is restored out of reach of a later undrain stays drained, as the guarantees say.

**Tests.** `drain_during_upgrade_is_routed_after_complete_wait.py`, `abandoned_upgrade_lifts_later_drain.py`.
