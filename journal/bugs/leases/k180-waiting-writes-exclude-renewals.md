# K180: writes that waited for the disk kept renewals from connecting

**Found by** a model that tested the fix of [K50](k50-busy-owner-stops-leases.md), which caused it.

**Symptom.** During a disk stall, 4,096 writes waited on open or half-closed connections. Renewals on new connections were not accepted, and
healthy instances expired.

**Cause.** Leases now age during a stall, and waiting writes held all of the listener's connections. The close of a half-closed client is
invisible once it has read the probe.

**Fix.** A write that has been pending for 250 ms lends the listener one more connection until its reply. The limit of 8,192 pending writes
bounds those, and a renewal that exceeds it still counts.

**Rejected.** A lower limit on pending writes would have refused stops that a short stall only delays.

**Cost.** Up to 8,192 more descriptors. After a stall, new connections wait until fewer than 4,096 are open.

**Tests.** `tests/faults/leases/waiting_writes_on_stalled_disk_expire_renewed_lease.py`, also with `--half-closed`, failed before the fix.
`capacity_is_restored_if_the_loan_ends_while_all_permits_are_held` covers the accounting.
