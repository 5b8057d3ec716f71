# K52: each restart renewed every lease

**Found by** a model that checked the documented limits against the promises.

**Symptom.** While an agent restarted every 7 s, an unrenewed lease of 10 s stayed a fresh route without end.

**Cause.** Renewal times were only in memory.

**First fix.** The saved state had one age for the rows of each of eight earlier processes. The first restart after a renewal still started
the lease again, and a model that tested the fix found that every restart did once the eight entries were in use.

**Fix.** Each running lease has one word in the table, with a hash of its write's version and the time of its last renewal
(`writer/lease_times.rs`). A renewal overwrites that word, which needs neither space nor a commit. The groups of ages and their exceptions are gone.

**Rejected.** A periodic copy of all ages would miss the renewals since the last copy, so a kill could end a renewed lease. Counting the
downtime would end the leases of clients that could not renew.

**Cost.** 8 to 16 table bytes for each lease, and 8 for each member. A lease still starts again if its word is lost with the table, or never fitted in
it. Storing renewals anywhere else would make them use the disk or the network.

**Tests.** In `tests/faults`: `lease_does_not_expire_while_agent_restarts.py`, and `lease_restarts_after_eight_processes.py` and
`restart_extends_nearly_ended_lease.py`, which failed with the first fix.
