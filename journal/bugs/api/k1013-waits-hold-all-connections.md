# K1013: lookups that waited for a route held all connections

**Found by** a model that tested the API.

**Symptom.** 200 clients a second asked for a suspended app with `wait_seconds=60`, and each closed after 0.5 s. After 20 s the agent accepted
no connection: stops timed out, a healthy lease expired, and the write that would have ended the waits could not arrive.

**Cause.** The server allows half-closed connections, so nothing read from a socket while its handler ran, and a wait outlived its client.
The limit of waits also equalled that of connections, so 4,096 open waits had the same effect. `/v1/propagation`, a follower's lookups and the
queue of surveys had the same fault.

**Fix.**

- The server runs every request that changes nothing only until its client has closed the connection. The probe of K57 tells a close from a half-close.
- A wait for a route or a write takes a permit of its own kind, and lends its connection's back to the listener.
- The protocol cancels the propagation wait of a closed connection, which would otherwise refuse other clients' waits for up to 60 s.
- Above 3,072 open connections such a response closes its connection. Without that, the first write passed, but the 4,096 answered waits
  then stayed as idle connections in their client's pool, and blocked the next.

A follower's own connection to an agent was not affected: it returns its permit at the upgrade, and has a limit of 1,024.

**Rejected.** A lower limit of waits would refuse bursts that worked before. Ending a wait at the end of the input breaks `nc` and `socat`.

**Cost.** One `poll` every 250 ms for each waiting request, and up to 8,192 more descriptors.

**What remains.** 4,096 connections that a client keeps idle still fill a listener. Each address has its own limit, so writers can use another.

**Tests.** `crates/zroute/tests/agent/waiting_clients.rs`, and `tests/faults/api/abandoned_route_waits_block_all_connections.py`, also with `--open`.
