# K136: a slow user database expired renewed leases

**Found by** a model that tested the clients' interfaces.

**Symptom.** An orchestrator wrote over loopback as a member of the agent's group. One lookup of groups took 6 s, its renewal waited for that,
and its lease of 3 s ended.

**Cause.** Each write looked up its user's groups again, without a timeout.

**Fix.** A user whom the last completed lookup has found in the group waits at most 200 ms for the next one. Holding leases for an unauthorized
request would have let any local user keep them from ending.

**Cost.** While lookups are that slow, a removal from the group takes effect only once one of them completes. A user's first write to
a process still waits for the database, since nothing else can authorize it. The Unix socket and tokens need no lookup.

**Test.** `tests/faults/leases/slow_user_database_expires_renewed_lease.py`, which failed before the fix.
