# K199: a client that waits for a stalled disk loses its other leases (open)

**Found by** the model that fixed K50, and by one that tested that fix.

**Symptom.** A client sends one request at a time. While one that changes a row waits for the disk, it renews nothing, and its other leases expire.

**Cause.** In 0.2.0 no lease aged while any write waited, which kept dead instances routed without end (K50). The agent cannot tell which
leases belong to the waiting client.

**Attempt, undone** (61190ee). A lease is extended by the time for which the disk has blocked a connected client's write, unless that client is known not to be its
blocked writer. The extension ends when any later renewal arrives, or when a write names the row without renewing it. A replacement extends
nothing, since it names all its rows. Neither does a write that arrives after the lease would have ended, so a series of writes cannot add up, as it did in K50.

| Rejected, by reasoning | Why |
| --- | --- |
| Identify the writer of each lease | Clients open a connection or a process for each request, and share one user |
| Answer the blocked write with 503 before a lease ends | A slow disk would fail writes that succeed, and a client that retries them renews nothing either |
| Bound the extension | Any longer stall would unroute all of the server's healthy leased instances again |

**Why it was undone.** The agent gets the same requests from one blocked client as from a blocked client and a dead one. So the extension kept a dead
writer's instances routed, which is K50 again, and a route to a dead instance is worse than a missing one. A model that tested it also found that it extended a lease that a waiting
replacement had deleted, and that two blocked writes in turn still ended the leases. Adding up the blocked periods would restore all of K50.

**Tests.** Expected to fail in `tests/faults`: `stalled_disk_expires_leases_of_sequential_client.py --own-write` and `second_blocked_write_expires_leases.py`.
So is `lease_of_a_blocked_client_continues_while_another_client_renews`. `lease_omitted_by_replacement_is_extended.py` failed with the attempt.

## No rule in the agent avoids it

Take a renewal of row `a` on one connection, then a write of row `b` on another that the disk blocks, and then silence. If one sequential client sent both, `a` must stay routed. If `a`'s writer has died,
`a` must expire (K50, `lease_ends_while_a_write_of_another_row_or_its_stop_waits_for_the_disk`). The agent's inputs are equal. An early error reply does not separate them either: the client of
`second_blocked_write_expires_leases.py` repeats its write until it succeeds, and renews nothing meanwhile. Holding the leases of the blocked connection fails for a client that connects for each request, and
with a connection pool it holds the leases of dead instances.

Only the client can supply the missing fact, and the API already has a way: a waiting write renews the rows in it. So a sequential client adds its leased rows to each transaction, where they take
no version. `unchanged_row_in_a_blocked_transaction_keeps_its_lease` covers that.
