# K57: a write whose client had gone undid that client's later stop

**Found by** a model that tested the API.

**Symptom.** During a pause or restart of the agent, a sequential client sent `running`, timed out, closed the connection and
sent `stopped` on a new one. In two of three rounds the row ended `running`, above the acknowledged version.

**Cause.** Connections are independent tasks, so nothing ordered two requests that waited in the kernel. The server also served
a closed connection, because it must serve a half-closed one and TCP shows both as the end of the input.

**Fix.** A write enters the protocol's queue under a lock, and only if its client is still connected (`api/client_connection.rs`).
What the client sends after closing therefore comes later. Drains and mutes have the same check. A Unix socket tells a close from a
half-close. On TCP the agent sends the first byte of the response early: a closed socket answers with a reset, and an open one with an
acknowledgement.

**Rejected.**

- Dropping every request whose input has ended breaks clients such as `nc`.
- Ordering by `accept` misses pooled connections, a second listener, a large body, and a request that waits in the backlog for
  the next process while the previous one answers the stop.
- An interim `100 Continue` as the probe changes what simple clients read as the status line.

**Regression.** A model that tested the fix found that each closed connection held the lock for about 2 ms while its probe slept. After a
pause with 3,000 abandoned writes, a renewal waited for over 6 s and its lease expired. Probing before the lock left a race: a half-closed
client on another host could acknowledge the probe, close, and have its next request overtake. Now a request joins the lock's queue first and probes
while it waits, so the probes overlap and nothing overtakes.
`tests/faults/leases/abandoned_requests_expire_renewed_leases.py` shows the regression.

**Cost.** One call of `poll` for each write. Writes wait for earlier probes: one round trip, or about 1 s if that host does not answer.
A client that closes without reading the reply can no longer count on its write.

**What remains.** The agent must learn of the close. A client or proxy that gives up but keeps the connection open, and a network that
delays the close beyond the next request, leave two concurrent writes.

**Tests.** `request_keeps_its_position_while_its_half_closed_client_is_probed`, `request_whose_client_has_disconnected_does_not_follow_its_later_ones`,
`client_that_has_closed_only_its_sending_side_gets_each_response`, and `tests/faults/api/abandoned_write_undoes_acknowledged_stop.py`.
