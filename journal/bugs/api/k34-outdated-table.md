# An outdated table gave old routes

**Found by** two models that tested storage and the documented limits of 26a8a18.

**Symptom.** After `table-path` was changed and changed back, a stopped instance was a last known route. A table on a disk turned
fresh for 5 s after a reboot, when the uptime reached that of its last renewal.

**Cause.** A start resumed any table of its node and boot, and a renewal time did not say which boot it was of.

**Fix.** The table records the agent's epoch before the log can. If the log's epoch is later, the start hides all rows until their
owners confirm them. It keeps them, since they may be the only copies. A start also expires and hides a table of an earlier boot, and a
reader ignores a renewal that lay in the future when it opened the file.

That left a reader that opened a table on a disk before any agent started: it got old routes, fresh within the 5 s after the previous uptime. Each renewal now
stores a hash of the boot ID, and a file on a disk with another one counts as absent, as it would be on tmpfs. Containers can replace the boot ID, so a file that has
a writer still opens, and is fresh from its next renewal.

**Cost.** One comparison for each lookup, and after such a rollback no last known routes. That start also waits for its peers, like one without a table.

**What remains.** A rollback of log and table together cannot be detected locally. A library of 0.2.0 does not check the boot ID.

**Tests.** `table_that_is_older_than_the_log_hides_its_rows_until_they_are_confirmed`, `earlier_table_path_routes_a_stopped_instance.py`, `table_on_disk_is_fresh_after_reboot.py`,
and `table_is_fresh_after_suspension_or_reboot.py --reboot`, which fails without the boot ID.
