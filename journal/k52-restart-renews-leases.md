# K52: each restart renewed every lease

**Found by** a model that checked the documented limits against the promises.

**Symptom.** While an agent restarted every 7 s, an unrenewed lease of 10 s stayed a fresh route without end.

**Cause.** Renewal times were only in memory.

**Fix.** A row's first renewal in a process takes a version, so its version already tells in which processes it was not renewed.
The saved state in the table has one age for each such group of rows (`data/lease_ages.rs`), and is written once a second anyway.
While a renewal has taken no version, as on a full disk, no age is saved, so that a restart cannot end a lease that was renewed.

**Rejected.** A stored time for each row would make every renewal a write to the table.

**Cost.** About 100 bytes of saved state.

**What remains.** The first restart after a renewal still starts the lease again, so it lasts at most twice its duration of the agent's
running time. Leases also start again without a table, after a refused renewal, after a process of under 1 s, and beyond eight groups.

**Tests.** `lease_ages_in_every_process_after_that_of_its_last_write`, and `tests/faults/lease_does_not_expire_while_agent_restarts.py`.
