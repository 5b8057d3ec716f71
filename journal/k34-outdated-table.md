# An outdated table gave old routes

**Found by** two models that tested storage and the documented limits of 26a8a18.

**Symptom.** After `table-path` was changed and changed back, a stopped instance was a last known route. A table on a disk turned
fresh for 5 s after a reboot, when the uptime reached that of its last renewal.

**Cause.** A start resumed any table of its node and boot, and a renewal time did not say which boot it was of.

**Fix.** The table records the agent's epoch before the log can. If the log's epoch is later, the start hides all rows until their
owners confirm them. It keeps them, since they may be the only copies. A start also expires and hides a table of an earlier boot, and a
reader ignores a renewal that lay in the future when it opened the file. A boot ID in the header would fail in containers that replace it.

**Cost.** One comparison for each lookup, and after such a rollback no last known routes. That start also waits for its peers, like one without a table.

**What remains.** A rollback of log and table together cannot be detected locally. A reader that opens a table on a disk within the
5 s after the previous uptime, while no agent has started, takes it as fresh for the rest of them.

**Tests.** `table_that_is_older_than_the_log_hides_its_rows_until_they_are_confirmed`, `earlier_table_path_routes_a_stopped_instance.py` and `table_on_disk_is_fresh_after_reboot.py`.
