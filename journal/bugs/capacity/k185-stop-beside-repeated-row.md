# K185: after a restart, a stop beside an unchanged row got 507

**Found by** a model that tested the fix of [K43](k43-stop-bypasses-quota.md).

**Symptom.** At the quota, a transaction renewed one row and stopped another with a reason. After a restart every attempt got 507, and the
instance stayed routed.

**Cause.** The first repetition of a row after a restart takes a version, so the transaction no longer counted as one of stops.

**Fix.** The limits of stops apply unless another change adds a row or makes one larger. The write rate applies as before.

**Cost.** None.

**Test.** `tests/faults/capacity/stop_with_reason_is_refused_after_restart.py`, which failed before the fix.
