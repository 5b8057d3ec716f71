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

## A lost close

**Found by** a model that tested the API of 0.4.0 with 20% packet loss. The kernel retransmitted the request of a closed connection, and its FIN
arrived later still. The agent took "no FIN yet" for "connected", and committed `running` above the acknowledged stop.

**Fix.** Only positive evidence counts, gathered after the request has joined the queue.

| Client | Evidence |
| --- | --- |
| Unix socket | `poll` |
| TCP in the agent's network namespace, without a half-close | `sock_diag` shows that a process still has the client's socket. Loopback can lose packets too, under a firewall or a full queue |
| Any other, also with TLS | The acknowledgement of a probe |

A probe is two segments of one byte, because Linux delays the acknowledgement of a single one by 40 ms on a connection in use. A request that takes a second
position, such as a revert after a conflict, had reused its first probe's answer, and now sends a new one. The seven bytes of `HTTP/1.` last for three
probes, and a fourth completes them to `100 Continue`.

**Rejected.**

- A probe for every TCP write doubles the packets of the default loopback setup, and adds a tick of the timer to each write.
- Probing only after another write of the same row needs a record of all rows, and a bound on when a request was sent, which a new connection does not give.
- A queue for each row would spare other writes the wait for a probe, but would order a write only against later ones of the same row. Rejecting it was a mistake: see [K1200](k1200-distant-writer-delays-all-writes.md).

## An open connection

The agent cannot know that a client has given up while it keeps the connection. [`Zroute-Order`](../../design/write-order.md) covers that.

**Cost of both.** One `sock_diag` query for each write over loopback TCP. A write from elsewhere takes a round trip and about 2.5 ms more (a median of 2.9 ms against 0.4 ms over a veth pair, on a loaded machine), and later writes
of the same rows wait for that, for about 1 s at most. A client whose host acknowledges nothing in that time gets 408, also for a stop.

**What remains.** A client or proxy that gives up, keeps the connection open and sends no `Zroute-Order` has two concurrent writes.

**Tests.** `request_keeps_its_position_while_its_half_closed_client_is_probed`, `request_whose_client_has_disconnected_does_not_follow_its_later_ones`,
`client_that_has_closed_only_its_sending_side_gets_each_response`, `each_position_of_a_request_has_its_own_probe_and_the_response_stays_valid`,
`write_with_an_order_undoes_no_later_stop_and_a_stop_is_never_refused`, `stop_is_not_undone_after_the_agent_has_forgotten_it`,
`tests/faults/api/abandoned_write_undoes_acknowledged_stop.py`, and `closed_write_undoes_later_stop_under_packet_loss.py` beside it, also with `--remote` and `--open`.
