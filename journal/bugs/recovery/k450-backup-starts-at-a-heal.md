# K450: a start from a backup at a heal did not wait for members that counted as dead

**Found by** a model, with simulator seed 280017458 at 66efb43. It is a variant of [K13](k13-start-without-quorum.md), and was not run on real agents.

**Symptom.** A server was cut off from its region, 5 of 11 servers, and kept writing. It started from a backup as the cut ended, and was fresh after 0.16 s without rows that reachable servers held.

**Cause.** Its region gave it a quorum, held nothing beyond the backup, and counted the holders as dead. A start gave dead members 5 s to return only once a peer had shown that the disk was behind.

**Fix.** A start without a table also takes a restored disk as that sign: a copy of `members.json`, or a log without that file. It then asks every live member, and waits for the dead ones.

| Alternative, by reasoning | Result |
| --- | --- |
| Wait at every start without a table | A large fleet always has a dead member, so every reboot would take 5 s instead of 0.1 s |
| Wait for pending dials | The stored neighbors of a backup need not include a holder, and a dead neighbor would delay reboots |
| Wait for members that died together with the previous process | It would cover snapshots, but delay the servers that return first after the outage of a rack |

**Cost.** While any member is dead, a start from a backup takes 5 s even if no peer holds more. It sends one query to every member. Both already held for a backup that a peer showed to be behind.
A reboot on the original disk is unchanged.

**What remains.** A snapshot of a whole disk looks like the original, unless `members.json` is deleted as the runbook says. A holder that returns after the 5 s is K13.

**Tests.** In the simulator's `quorum.rs`, `backup_that_starts_at_a_heal_waits_for_holders_that_still_count_as_dead` fails without the fix. Its variant without stored members was not run without it.
`dead_member_delays_only_a_start_from_a_backup_and_by_five_seconds` bounds the cost. `disk_snapshot_that_starts_at_a_heal_waits_for_holders_that_still_count_as_dead` is expected to fail.

A model that tested the fix found that the 5 s count from the process's start. A backup that starts 8 s before the heal routed a stopped instance for 0.9 s. No fix was tried.
`backup_started_before_heal_routes_stopped_instance.py` was an open case of K13 until [unverified rows](../../design/unverified-rows.md).
