# K422: leases aged during a shutdown

**Found by** a model that tested leases and checks.

**Symptom.** SIGTERM during a disk stall unrouted a lease of 3 s for 0.8 s, although its client renewed it every second.

**Cause.** The agent closes its listeners and then waits up to 2 s for pending writes. The lease clock ran meanwhile, and the next process inherited that age.

**Fix.** The shutdown holds all leases, as an upload does whose rows are still unknown.

**Cost.** An unrenewed lease ends later by the duration of the shutdown, which now counts as downtime.

**Test.** `tests/faults/leases/shutdown_expires_renewed_lease.py`.
