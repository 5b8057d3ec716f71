# K421: `health.json` ended a renewed lease

**Found by** a model that checked recorded histories.

**Symptom.** Renewals got 507 on a full disk. After a restart without the table, their lease of 12 s ended within 3.2 s.

**Cause.** The fix of [K52](k52-restart-renews-leases.md) assumed that a renewal changes the key under which the lease's age is saved. One that is refused, with 507 or 429, does not.

**Fix.** A failed write makes the agent save the ages at once. If that fails too, it deletes the file, which needs no space, so the leases start again.

**Remainder.** If the table is lost within about 100 ms of such a renewal, or while the disk allows not even a delete, nothing records the renewal.

**Cost.** At most 10 saves a second while writes fail and some lease has had no stored renewal since the start.

**Test.** `tests/faults/outdated_health_file_expires_renewed_lease.py`.
