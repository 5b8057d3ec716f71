# K182: a slow user database expires leases after a restart

**Found by** a model that tested the fix of [K136](k136-slow-user-database-expires-leases.md).

**Symptom.** The agent restarts while lookups of groups hang. The renewals of a member of its group wait for authorization, and their leases
expire.

**Cause.** The known members are kept only in memory.

**Fix.** `users.json` keeps them, with the boot ID and the group. A file of another boot, and so of another host, grants nothing, and no
lease runs after a reboot.

**Rejected.** Holding leases for an unauthorized request would let any local user keep them from ending.

**Cost.** One state file, written when a user is first found in the group or no longer is. A user who was removed while the agent was down can write
until one lookup completes, if that takes over 200 ms.

**Tests.** `tests/faults/leases/slow_user_database_expires_lease_after_restart.py`, which failed before the fix, and `saved_users_apply_only_to_their_boot_and_group`.
