# K199: a client that waits for a stalled disk loses its other leases

**Found by** the model that fixed K50, and by one that tested that fix.

**Symptom.** A client sends one request at a time. While one that changes a row waits for the disk, it renews nothing, and its other leases expire.

**Cause.** In 0.2.0 no lease aged while any write waited, which kept dead instances routed without end (K50). The agent cannot tell which
leases belong to the waiting client.

**Fix.** A lease is extended by the time for which the disk has blocked a connected client's write, unless that client is known not to be its
blocked writer. The extension ends when any later renewal arrives, or when a write names the row without renewing it. A replacement extends
nothing, since it names all its rows. Neither does a write that arrives after the lease would have ended, so a series of writes cannot add up, as it did in K50.

| Rejected, by reasoning | Why |
| --- | --- |
| Identify the writer of each lease | Clients open a connection or a process for each request, and share one user |
| Answer the blocked write with 503 before a lease ends | A slow disk would fail writes that succeed, and a client that retries them renews nothing either |
| Bound the extension | Any longer stall would unroute all of the server's healthy leased instances again |

**Cost.** An instance that crashes while its writer is blocked stays routed for that long, as it would without a lease. If the writer keeps renewing
other rows, the lease ends later by the time between two of those renewals. A delete and a drain send one more command to the protocol thread.

**What remains.** The agent gets the same requests from one client as from two. So if one of two is blocked and the other renews, the first one's leases
end. If the other has died instead, its leases last until the first has its reply or disconnects, which reopens that part of K50.

**Tests.** `tests/faults/stalled_disk_expires_leases_of_sequential_client.py --own-write` failed before the fix. In `writer/verdict_tests.rs`:
`lease_does_not_age_while_the_disk_blocks_the_last_client`, `lease_ends_during_a_stall_unless_its_writer_may_be_blocked`,
`lease_ends_while_a_client_retries_a_blocked_write_and_renews_nothing` and `more_leases_than_one_slice_outlast_a_stall`. The remainder is expected to fail in
`lease_of_a_blocked_client_continues_while_another_client_renews` and `lease_of_a_dead_writer_ends_while_the_disk_blocks_the_only_other_client`.
