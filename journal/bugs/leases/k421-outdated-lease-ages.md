# K421: `health.json` ended a renewed lease

**Found by** a model that checked recorded histories.

**Symptom.** Renewals got 507 on a full disk. After a restart without the table, their lease of 12 s ended within 3.2 s.

**Cause.** The fix of [K52](k52-restart-renews-leases.md) assumed that a renewal changes the key under which the lease's age is saved. One that is refused, with 507 or 429, does not.

**First fix.** Every failed write made the agent save the ages. A model that tested it found that this missed a renewal that waits for a stalled disk, and that writes of unrelated rows
caused 88 saves in 10 s, or the loss of the file on a full disk.

**Fix.** The owner notes which saved ages a renewal has lowered, until the log stores that renewal. While the file has ages, the agent asks for those every 100 ms, and saves at once.
If that fails, it deletes the file, which needs no space. A renewal counts only once the log has had 100 ms for it: another model saw 42 saves in 10 s from renewals that were merely in flight.

**Remainder.** If the table is lost within about 300 ms of such a renewal, or while the disk allows not even a delete, nothing records the renewal.

**Cost.** At most 10 saves a second while such renewals arrive. After a delete, a start without a table starts all leases again, also those of crashed instances.

**Tests.** The cases of K421 in `tests/faults`.
