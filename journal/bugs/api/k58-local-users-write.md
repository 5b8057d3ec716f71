# K58: any local user can route any app

**Found** by a model that tested the package's defaults: the user `nobody` wrote a row for another server's app, and the whole fleet routed to it.

**Cause.** The default listener is loopback TCP without a token, and had no other check.

**Fix.** Such a connection gets the permissions of the Unix socket. The agent asks the kernel who owns the client's socket (`sock_diag`), and refuses
every method but `GET` with 403 unless that is root, its own user, or a member of its primary group. If the owner cannot be found, it refuses too.
The kernel reports a closed socket as root's, and falls back to a listener on the same port; neither counts.

A Unix socket by default was rejected, because it would break every documented `curl` command and Prometheus. `/proc/net/tcp` has the same
information, but lists every socket of a busy proxy host for each connection.

The first version checked each connection at its start. A model that tested it showed that a hanging user database then blocked reads, and filled the pool
that parses writes. Only writes are now checked, and only one group lookup runs at a time (`stalled_user_database_stops_lease_expiry.py`).

**Cost.** One netlink exchange for each write over TCP without a token. An orchestrator that runs as another user must join the group.

**Tests.** `tests/faults/api/any_local_user_can_take_over_an_app.py`, `tests/faults/api/api_group_member_cannot_write.py`, and the unit tests of `api/loopback_user.rs`.
