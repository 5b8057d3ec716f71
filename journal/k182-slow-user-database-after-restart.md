# K182: a slow user database expires leases after a restart (open)

**Found by** a model that tested the fix of [K136](k136-slow-user-database-expires-leases.md).

**Symptom.** The agent restarts while lookups of groups hang. The renewals of a member of its group wait for authorization, and their leases
expire.

**Cause.** The known members are kept only in memory.

**Options.** Neither was built. Holding leases for an unauthorized request would let any local user keep them from ending. Storing the
members needs a new state file that grants write access, and that must not do so on another host after a restore.

**Test.** `tests/faults/slow_user_database_expires_lease_after_restart.py` is expected to fail.
