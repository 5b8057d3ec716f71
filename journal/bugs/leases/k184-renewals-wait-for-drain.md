# K184: renewals waited for the checkpoint of a drain

**Found by** a model that tested the fix of [K50](k50-busy-owner-stops-leases.md), which caused it.

**Symptom.** One client sent `DELETE /v1/drain` during a disk stall. Another, which renewed its rows in turn, got no reply, and its other
leases expired.

**Cause.** Every write waited for the last checkpoint that any client had asked for, and leases now age meanwhile.

**Fix.** A write that only repeats committed rows waits for a checkpoint only if the log may hold a failed write, which could differ from
those rows.

**Cost.** The reply to such a write does not imply that an earlier, unanswered drain is durable.

**Test.** `tests/faults/leases/stalled_disk_expires_leases_of_sequential_client.py`, which failed before the fix.
