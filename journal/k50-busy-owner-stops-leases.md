# K50: no lease ended while the owner was busy or its disk was full

**Found by** models that tested the API, overload and recorded histories, each on its own.

**Symptom.** An unrenewed lease of 2 s stayed a fresh route for as long as a few clients repeated large writes, accepted or not.
One write that a full disk refused stopped all leases until the disk was repaired.

**Cause.** The lease clock ticked only with an empty write queue, between two plans, and with no checkpoint owed. Those conditions
protected queued renewals and blocked clients, but any client could keep them false.

**Fix.** `writer/lease_clock.rs` separates the two protections from the clock, which now ticks in every step of the writer.

- Each queued write has the clock's reading at its submission, and leases end only up to the oldest such reading.
- The clock stops 500 ms after the planning of the oldest unapplied write began. A failed write has been answered, so it stops nothing.

Two neighbors of the same kind went with it. A refused stop, or a refused move to another address, no longer renews the stored
row, which an orchestrator's retries on a full disk did without end. And a step now ends with the last slice of a large plan, so that
verdicts get a turn in a series of such writes.

**Rejected.** Real time would end every lease of a sequential client whose one request waits for a stalled disk. Stopping the clock
while any log write is 200 ms old would age leases again for each page and each repetition of one client's write.

**Cost.** A lease ends late by the queue's delay. A client that stops renewing after a 507 loses its routes until the disk works, and
one that renews rows one by one behind bulk writes can fall behind. A renewal now moves its entry in the ordered set of deadlines.

**What remains.** While a client's write waits for a disk that never responds, no lease ends. The agent cannot tell a writer that
has died from one that waits for that reply. `tests/faults/lease_does_not_expire_on_stalled_disk.py` is expected to fail.

**Tests.** In `writer/verdict_tests.rs`: `lease_ends_although_the_queue_is_never_empty`,
`lease_continues_while_its_renewal_is_queued` and `only_a_write_of_the_running_instance_renews_its_lease_on_a_full_disk`. In
`tests/faults`: `lease_does_not_expire_while_owner_is_busy.py`, `bulk_renewals_stop_all_leases_from_expiring.py`,
`rejected_writes_keep_lease_alive.py` and `lease_does_not_expire_on_full_disk.py`.
