# K199: a client that waits for a stalled disk loses its other leases (fixed for clients that go on after an error)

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
| Bound the extension | Any longer stall would unroute all of the server's healthy leased instances again |

**Why it was undone.** The agent gets the same requests from one blocked client as from a blocked client and a dead one. So the extension kept a dead
writer's instances routed, which is K50 again, and a route to a dead instance is worse than a missing one. A model that tested it also found that it extended a lease that a waiting
replacement had deleted, and that two blocked writes in turn still ended the leases. Adding up the blocked periods would restore all of K50.

**Fix.** The lease is left alone, and the client gets its turn back. Once a log write is 1 s old and a running lease has gone half of its time without a renewal,
every write that has waited for 250 ms gets 507 `disk_error`. It stays pending, like that of a client that has disconnected, and the documented meaning of that error already
allows this. Renewals need no disk, so they are acknowledged meanwhile. This option had been rejected by reasoning, because it does not help every client. But it helps all that can be helped.

| Choice | Reason |
| --- | --- |
| Half of the lease | Renewals are due at a third, so a client that renews in time never causes the error. At two thirds, the client of the test has no time left |
| All waiting writes | The agent cannot tell which client owes the renewal |
| No new error code | Programs for 0.3.0 already repeat a write after `disk_error` |

**Cost.** If an instance crashes during a stall, writes that would have succeeded later get an error, for half of that lease. During a stall, each tick scans the monitored rows.
A lease of 1 s ends before the stall is recognized.

**Tests.** `stalled_disk_expires_leases_of_sequential_client.py --own-write` failed before the fix. `stalled_writes_are_reported_only_while_a_renewal_is_overdue` has the condition.

## No design helps a client that only repeats its write

Let a client write the row `a` with a lease of T, and then repeat a write of `b` until that gets 200, while the disk is stalled for more than T. In history 1 the instance of `a` runs, and the client
will renew it after the 200. In history 2 the instance crashed just after its write, and the client will never renew it.

1. P1 forbids the 200 during the stall, since no copy of `b` is durable on its owner.
2. To any other reply, or to none, the client reacts alike in both histories: it repeats `b` or waits. It is one process with one user in both, so credentials tell nothing.
3. So the agent has the same inputs in both until the stall ends, and gives the same answer for `a` at each time.
4. From T on, history 1 requires a route and history 2 forbids it (K50). One of them is violated, for as long as the stall lasts.

The agent drops the route, since a route to a dead instance is worse than a missing one. Only the client can supply the missing fact: by a renewal between two attempts, on another connection, or in the
blocked transaction (`unchanged_row_in_a_blocked_transaction_keeps_its_lease`). `second_blocked_write_expires_leases.py` is history 1, and is expected to fail, as is
`lease_of_a_blocked_client_continues_while_another_client_renews`. `lease_does_not_expire_on_stalled_disk.py` is history 2.
