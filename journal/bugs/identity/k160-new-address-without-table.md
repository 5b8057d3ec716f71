# K160: a quick restart at a new address without a table ends the server's routes

**Found by** a model, with the simulator's `address-change` faults.

**Symptom.** An agent restarts within milliseconds, on the same boot, at another address and without its table. About 7 s later every peer
drops its routes, until the start has finished.

**Cause.** Since [K11](k11-copied-configuration.md), only the table or a bound address proves that the previous process has ended. Without either, the start waits for its death.

**Fix.** The data directory's lock is a third proof. A link record has a hash of the lock file's device, inode and birth time, and a process that holds the
same lock in the same boot has outlived the one that issued the record. A clone in another container has a copy or a snapshot, and so another lock.

| Option | Why not |
| --- | --- |
| Join after 4 s of silence | A clone sees the same silence while the original is paused, and about 2 s would remain for the whole start |
| Trust `members.json` if it is no copy | A snapshot of a whole disk keeps its birth time |

**Cost.** 10 bytes in each link record. A file system without birth times gives no proof. A start that has also lost its disk still waits, since it has a clone's inputs.

**Tests.** `restart_at_new_address_without_table_ends_routes.py`, and `quick_restart_at_another_address_without_a_table_changes_no_route`. The simulator no longer counts such a restart as a long outage.
