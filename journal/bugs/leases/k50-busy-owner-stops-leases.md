# K50: no lease ended while the owner was busy or its disk was full

**Found by** models that tested the API, overload and recorded histories, each on its own.

**Symptom.** An unrenewed lease of 2 s stayed a fresh route for as long as a few clients repeated large writes, accepted or not.
One write that a full disk refused stopped all leases until the disk was repaired.

**Cause.** The lease clock ticked only with an empty write queue, between two plans, and with no checkpoint owed. Those conditions
protected queued renewals and blocked clients, but any client could keep them false.

**First fix.** The clock ticked in every step, but stopped 500 ms into any unapplied write, whose client might be unable to renew. So no
lease ended while one write waited for a disk that never responded.

**Fix.** No write stops the clock. `writer/lease_clock.rs` reads each write's rows when it arrives, apart from the queue of writes, and
again every third of their lease while the client waits. So a stalled write protects its own rows and no others, and only while its
client is connected. One that commits long after its client has gone leaves its rows expired.

An expiry that overtakes a stalled write leaves a gap in the versions, and that made every server's empty answers stale for the whole
stall. Such a write is now abandoned after 1 s, so that a new epoch closes the gap. Renewals then had to pass the abandoned write, or a
client that renews row by row would wait for it. They do, unless a queued write changes one of their rows. And a write now releases its
socket once its client has closed it: after 4,096 timeouts during one stall, no renewal could connect.

Two neighbors of the same kind went with it. A refused stop, or a refused move to another address, no longer renews the stored
row, which an orchestrator's retries on a full disk did without end. And a step now ends with the last slice of a large plan, so that
verdicts get a turn in a series of such writes.

**Rejected.** Holding a row until its write completes would let the queued renewals of a dead client hold it for the whole stall.
Holding the rows that were last renewed on a blocked connection would again keep crashed instances routed without end.

**Cost.** A client that sends no renewal while it waits for another reply loses its routes once a stall outlasts the lease, until the disk
works. So does one that stops renewing after a 507. Each write's changes are read once more, and it sends one more command to the protocol thread.

**Tests.** In `writer/verdict_tests.rs`: `lease_ends_although_the_queue_is_never_empty`,
`lease_ends_while_a_write_of_another_row_or_its_stop_waits_for_the_disk`, `stalled_write_renews_its_rows_until_its_client_disconnects`,
`renewal_is_acknowledged_during_an_abandoned_write_unless_a_queued_write_changes_its_row`,
`lease_continues_while_its_renewal_is_queued` and `only_a_write_of_the_running_instance_renews_its_lease_on_a_full_disk`. In
`tests/faults`: `lease_does_not_expire_on_stalled_disk.py` and `lease_never_expires_while_recovery_exceeds_table.py`, which failed with the first fix,
`lease_does_not_expire_while_owner_is_busy.py`, `bulk_renewals_stop_all_leases_from_expiring.py`,
`rejected_writes_keep_lease_alive.py` and `lease_does_not_expire_on_full_disk.py`.
