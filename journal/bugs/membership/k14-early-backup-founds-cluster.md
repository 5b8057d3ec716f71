# The first server's early backup founded a second cluster

**Found by** two models that tested storage and the operator's procedures. A third found the regression of the first fix.

**Symptom.** Restored from a backup made before the others joined, and cut off for 3 s, the first server gave fresh empty answers.

**Cause.** A stored member count of 1 let it start alone. Seeds that are host names did not even cause the wait of 3 s, because the
state machine learned of them only after their resolution (K120). The count also stayed at 1 on a current disk, for a second after the
first join or while the disk was full (K121).

**First fix.** Without a table, that count was trusted only with `bootstrap` or without `join`; `Config::has_seed_names` covers the
names. A real fleet of one with the documented `join` list was then never ready after a reboot.

**Fix.** The two disks have equal content, but a restored file is a new file. `members.json` now records its own birth time, which no
program can set, and a copy needs [the quorum](../recovery/k13-start-without-quorum.md). For the original to be current, the first peer is saved at
once, and the old file is deleted before that, which needs no space.

| Rejected, by reasoning | Why |
| --- | --- |
| Start if every seed refuses the connection | A host whose agent is down refuses too, and a removed one is silent |
| Be ready, with stale answers for apps without a route | They would never end in a fleet of one, and a backup's own rows would be fresh |
| The inode number | File systems reuse it at once |

**Cost.** A sole member with `join` whose data directory was copied needs `bootstrap` for one start without a table.

**What remains.** A snapshot of a whole disk from the time as a sole member has the same bits as a current disk. While no peer is in
reach, the agent has the same inputs in both cases, so it either starts in both or in neither. It starts, as 0.2.0 did. That also covers
a copy without `join`, a file without a birth time, such as an earlier release's, and a disk that refused even the deletion.

**Tests.** `sole_member_with_seeds_starts_after_each_reboot` and `only_member_never_ready_after_reboot.py` fail with the first fix.
`first_server_that_reboots_right_after_the_second_has_joined_waits_for_it`, `backup_from_before_the_other_members_founds_no_cluster_without_bootstrap`
and the scripts of K14, K120 and K121 cover the other direction. `disk_snapshot_from_before_the_other_members_founds_no_cluster` is expected to fail.

**In 0.4.0.** The resolver passed on each seed as its thread finished, also literal addresses. If the server's own came first, the start saw no other seed and went on alone: in 11 of 20
starts with delayed threads. Literal addresses now bypass the resolver. A sole member that starts without its table also stays stale while `join` has an address that it has not stored.
That covers snapshots of a whole disk, and costs a first server its fresh answers if it reboots before the second is installed. The table does not record that wait, so a further restart ends it.
