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

**Second cause.** A word that was lost with the table, or never fitted in it, started its lease again at every restart. The first renewal in each
process takes a version, so only the leases that a process has not renewed need another record. Their ages go to `health.json`, at intervals that
grow by a quarter. A copy of those cannot end a renewed lease, since the renewal has changed its key.

**Cost.** 8 to 16 table bytes for each lease, and 8 for each member. About 15 saves in the first 10 s after a start, and 55 in a day, while any lease is
unrenewed. Without the table, the first restart after a renewal still starts the lease again, as 0.2.0 documented: recording each renewal would make it use the disk or the network.
So does each restart that loses the data directory too.

**Tests.** In `tests/faults`: `lease_does_not_expire_while_agent_restarts.py`, whose `--delete-table` failed before the last fix, and `lease_restarts_after_eight_processes.py` and
`restart_extends_nearly_ended_lease.py`, which failed with the first fix.
