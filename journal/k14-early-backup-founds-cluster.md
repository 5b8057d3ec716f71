# The first server's early backup founded a second cluster

**Found by** two models that tested storage and the operator's procedures.

**Symptom.** Restored from a backup made before the others joined, and cut off for 3 s, the first server gave fresh empty answers.

**Cause.** A stored member count of 1 let it start alone. Seeds that are host names did not even cause the wait of 3 s, because the
state machine learned of them only after their resolution.

**Fix.** Without a table, that count is trusted only with `bootstrap` or without `join`. `Config::has_seed_names` covers the names.
See [the quorum](k13-start-without-quorum.md).

**Cost.** A fleet of one whose `join` lists servers that do not exist yet needs `bootstrap` after a reboot, and so does
the last server after removals. Its disk looks like the early backup, so `only_member_never_ready_after_reboot.py` is expected to fail.

**What remains.** Without `join`, such a backup cannot be told from a fleet of one.

**Tests.** `backup_from_before_the_other_members_founds_no_cluster_without_bootstrap`, `first_server_backup_serves_fresh_empty_table.py`
and `first_servers_early_backup_gives_fresh_empty_answers.py`.
