# An older write undid a stop that had not fitted in the table

**Found by** a model that stress-tested 26a8a18.

**Symptom.** On a full tmpfs a weight change waited for space, and a later stop took the rows out of routing. When space returned, the
weight change made the stopped instances last known routes again.

**Cause.** A withdrawal was a flag on the row, without the version of the stop. Any write cleared it.

**Fix.** The replica remembers the version of each deferred stop and failed verdict, and an older version of that row inherits the
withdrawal. A later one ends it. A full table has no space for those versions, so a restart finds only the flags. A transaction that then routes
such a row again is left to sync. A merge that does so [waits](k127-kill-on-full-table-loses-routes.md) until it covers an answer of the owner, or hides a dead one.

Stops of an epoch that the replica has not entered are withdrawals too. With those, hiding the owner cost healthy routes in 15 of 71 kills
of `storage_kill_load.py`. The table has space in that case, so their versions go to the owner's journal before the flags. Then it was 0 of 48.

Rejected: one saved version for each owner would keep a restarted instance withdrawn if another row had a later stop, and the owner
would then stop it. A version in every record would cost 8 bytes a row.

**Cost.** Private memory for the id and two versions of each withdrawn row.

**Tests.** `older_write_keeps_a_deferred_stop_and_a_later_one_ends_it`, `restart_remembers_the_version_of_a_stop_of_a_later_epoch`,
`older_merge_after_a_restart_hides_the_owner_of_a_deferred_stop_until_it_is_confirmed`, and `earlier_bulk_write_undoes_deferred_stop.py`,
also with `--lasting`.
