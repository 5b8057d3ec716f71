# A pass over an owner with many hosts stalled every agent

**Found by** a model that tested the limits of 0.4.0.

**Symptom.** The purge of an owner with 7.7 million hosts made the watchdog end every agent at once, and again after the restart. A merge after a heal did the same.

**Cause.** A commit, and a change of an owner's confirmation, updated every affected entry of the host index before they returned. The budget of passes counted rows.

**Fix.** [A backlog](../../design/host-index-backlog.md) in the table's writer bounds the hosts of any call, whoever makes it. The budget of passes counts the copying that remains.
A follower yields between the steps.

The backlog alone was not enough. At a load average of 55 on 8 cores, the purge of 240,000 rows and the copying of their hosts still left all tables stale for 4 s. So a purge now forgets the
owner's dots at once, and deletes its rows in slices while the replica counts as loading. At a load average of about 45, with 1 GiB of private memory allowed for each process, the script then held, also with `--heal`.

**Cost.** After a commit of more than 64,000 hosts, new hosts are stale and removed ones still resolve until the backlog is applied. Waits for writes stay pending while it has removals.

**What remains.** A merge, a rollback and a move between regions are still one step for one owner's rows. A restart still counts every host before it serves, and the host directory still grows in one step.

**Tests.** `large_owner_is_purged_in_slices_or_at_once_if_it_returns`, `pass_over_many_hosts_is_applied_in_batches_that_delay_no_other_host`, `index_reaches_the_stored_rows_after_gaps_and_pauses`, and
`tests/soak/pass_over_many_hosts_stalls_every_agent.py`.
