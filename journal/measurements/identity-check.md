# The independent check of owner identity

A model that wrote none of the protocol wrote [`tests/soak/identity`](../../tests/soak/identity/README.md), whose README lists the promises and the exemptions.
It also read the protocol's README and parts of its code, to choose scenarios. All runs had 7 agents of the dev profile on one 32-core machine, at a load of 50 to 110.

## The first complete run

`tests/soak/identity/run DIRECTORY 6 51 61 62 63 64`, on the commit "Pass on other owners' changes before a fenced process exits". That precedes the stop count.
Seeds 51 and 63 started on 0.3.0. **It exited with 1: one violation, K603.** The checker reported all 12 planted wrong answers.

| Recorded | Count |
| --- | --- |
| Episodes, faults | 30, 64 |
| Writes, acknowledged ones | 56,686, 52,805 |
| Lookups, listings, rows in watches, waits | 624,117, 19,377, 316,418, 13,775 |

| Rule | Checks | Violations |
| --- | --- | --- |
| P1 acknowledged writes | 3,780 | 0 |
| P2 versions | 1,192,680 | 0 |
| P6 shown stops; stops hold | 657,443; 2,162 | 0 |
| Routes follow confirmed writes | 1,218,806 | 0 |
| Healthy rows stay routed | 759,304 | 0 |
| Transactions are atomic | 107,302 | 0 |
| Reboots, drains, leases and checks, and P7 end routes | 1,031,968, 15,277, 2,162 and 533 | 0 |
| Drains and mutes persist | 2,799 | 0 |
| P8 equal rows; interfaces agree | 630; 630 | 0 |
| Conflicts have a cause | 3,520 | 1 |

It drew no `zroute leave` and no reboot inside a cut. Earlier builds had 12 and 5 episodes of those alone, without a violation. About 175 episodes preceded it in all.

## Bugs

| Id | Bug | Found by | State |
| --- | --- | --- | --- |
| K600 | 64 ordinary deletes after a clean heal made conflicts of healthy rows | A scenario | Fixed |
| K601 | An earlier write from a late holder replaced a later one's check, lease and metadata | A scenario. The check cannot see it, since each content has its own address | Fixed |
| K602 | A nearly full disk used up all 8,192 writers, at 12 a second, and stops were then refused | A scenario | Fixed |
| K603 | A health verdict counts as a write against another history's lost deletes | That run | Open |

Four runs before K600's fix had healthy rows that lost their routes an episode or more after a heal. They match K600, but were not traced. None did after the fix.

## Other scenarios

These ran once each, on builds before that run, and held.

- A virtual machine that is reverted with its memory (`reverted_guest_writes.py`): a stop, delete, drain or start before the revert and another write after it, also with `--more-writes`.
  In one run, before the transport detected reverts, the guest's own answers were still stale after 20 s.
- Upgrades from 0.3.0 with backups from before a drain, an undrain, a delete and a reboot, with an empty disk, and with a lagging peer.
- A removed name's replacement after `retention`, equal siblings with checks and leases, and 60,000 siblings through restarts and a disk loss.

## Errors of the checker

| What it reported or missed | Cause |
| --- | --- |
| It missed planted lost writes | It counted the hosts' creation and later episodes' disk losses against durability. P1 was weaker in all earlier runs |
| It missed a planted route to a stopped row | It did not require a running write |
| A lookup behind a complete wait | The observer had been replaced, and its namesake had confirmed |
| A route after a shown stop | The stop's own history had written the row again, which left the other history's row without a conflict |
| Lost and returned rows | A removal and an empty disk hide them, and a backup from before the removal restores them. Both are documented |
| An unrouted row of a surviving original | Its write was a repeat without a version, and the replacement's write superseded it |
| A conflict of two running rows of different boots | Probably a delete that its history had overwritten, which is documented. The record was not kept |

The listed version of a conflict can rise without a line in a watch, so the two can differ. Neither decreases.

## After unverified rows

Another model that wrote none of the product added the rule on unverified rows and its exemption, from the documents. Half of the plain rows now have hosts and a named port,
and some are `suspended`. The machine's load was 35 to 85. All runs are listed.

| Seed | Build | Episodes | Shown rows | Checks of unverified rows | Violations |
| --- | --- | --- | --- | --- | --- |
| 71 | e89cbb2e, release | 6 | 231,945 | 0 | 0 |
| 72, from 0.3.0 | The same | 6 | 185,756 | 132 | 0 |
| 73 | e89cbb2e with K801's fix, dev | 8 | 376,986 | 0 | 0 |
| 74 | The same | 5 | 268,063 | 693 | 0 |
| 75, from 0.3.0 | The same | 5 | 213,628 | 418 | **1, K603** |
| 76, only `lose_disk_with_late_holder` | The same | 4 | 171,139 | 355 | 0 |

In seed 75 the row `check-toggled` became a conflict without a client's write. Its owner lost a verdict with its disk, and deleted over 64 rows before the holder returned, which is
K603's trigger. It had also made a verdict on the unverified row, which it does only since K801's fix. Whether that contributed was not tested.
The checker reported all 13 planted wrong answers in seeds 71 and 73.

### Scenarios

These ran once each on real agents, on e89cbb2e or a build of a few commits before it.

| Scenario | Result |
| --- | --- |
| Leases and checks of rows that wait for a dead member | **Wrong routes, [K801](../bugs/leases/k801-unverified-rows-are-not-monitored.md).** Its script fails before the fix, and held in 12 of 12 runs after it |
| A clock that is a day behind, and two late holders | **A route to a stopped instance, [K800](../bugs/recovery/k800-threshold-below-lost-versions.md),** in 3 of 3 runs. It holds with a correct clock |
| A snapshot of a disk beside one lagging peer, in a minority | **A route to a stopped instance, K13,** in 2 of 2 runs. 0.3.0 gave only stale answers for 25 s, and a copied disk holds |
| The only holder of a lost stop reboots before it answers | The stopped instance is routed, which is K27 |
| A lost suspension, delete, move of a host, change of a port or drain; a holder that reaches the owner only through others | Held |
| Restarts and table losses while rows are unverified; a table loss beside a dead member, also after a full disk | Held |
| A suspension, a new port or a new app behind a path that drops large packets, also with a restart, table loss or disk loss of the owner | Held in 5 combinations: the fresh route ended after 4.1 to 4.2 s |
| A late removal after the replacement's writes; a suspension and a delete without a quorum, and then a table loss | Held |
| Stops and their reversals that get 507 from a stalled disk | Held |
| 17 malformed or extreme `hosts` and `ports`; host lookups and `sleeping` through drains, mutes, deaths, reboots and removals; `max-route-removal` | Held |

Five scenarios first ran on a build that lacked the host lookups or `max-route-removal`, and were repeated. The snapshot's script has no verdict on 0.3.0, so that result is of its draft.
No virtual machine was restored, and no table was full.

## After the checkpoint

A third model that wrote none of the product ran `tests/soak/identity/run DIRECTORY 6 SEED` once for each seed, on the release build of eaf27b05. Both exited with 0, and reported all 13 planted wrong answers.

| Seed | Episodes | Shown rows | Checks of P1 | Checks of unverified rows | Violations |
| --- | --- | --- | --- | --- | --- |
| 81, from 0.3.0 | 6 | 309,233 | 756 | 0 | 0 |
| 82 | 6 | 346,864 | 756 | 265 | 0 |

### Scenarios

These ran on that build, with 1 to 5 real agents and light load. Each checkpoint scenario ran once, and sampled the rebooted server's routes, stale routes, startable rows, DNS, listing, hosts and `explain`.

| Scenario | Result |
| --- | --- |
| A checkpoint that lacks a stop and deletes, from a crash, a clean shutdown or a backup. The owner is alive, dead, returning, retired, removed, replaced or on an empty disk; the server is cut off, or all reboot | In 26 combinations of 5 agents, no stopped or deleted instance was a route. 18 showed no such row at all. The next two rows have the others |
| The same with an owner on an empty disk, cut off with that server in a minority | 4 stale listings had the older rows as `running` and not routable. The guarantees allow that for the owner. One was on a server that had shown the stop |
| The same while all servers start | `explain` briefly counted the deleted row in 4, and **its domain resolved in one, [K843](../bugs/recovery/k843-checkpoint-resolves-deleted-host.md)** |
| That pair as a majority of three | **A fresh route to a stopped instance, [K844](../bugs/recovery/k844-checkpoint-beside-empty-disk.md),** in 7 of 7 runs |
| Random writes and reverts through a cut, kills, a reboot, a mute and an old disk, with six watches that resume from cursors | Held with 3 seeds: 108 reverts were exact or refused, 144 watches equaled their listings, and each agent's history was consistent between its gaps |
| Reverts by actor after a gap, beside a concurrent write, and after a kill during writes | **[K840](../bugs/api/k840-revert-by-actor-ignores-gap.md), [K841](../bugs/api/k841-revert-races-with-write.md) and [K842](../bugs/api/k842-kill-leaves-history-gap.md)** |
| A revert of 24,000 deleted rows; bad parameters, and foreign or altered cursors | Held |
| A revert of a row that a reboot or a lease had ended at that version | It is routed again, as after any write. The runbook now says so |
| `max-route-removal` with each kind of write, 20 concurrent deletes, leases and `zroute leave` | Held. A restart begins a new window, so 10 of 20 routes ended within `30%/60s` |
| Hosts, ports, suspended rows, waits, `regions`, `min_routes`, `split` and `avoid_overdue` over HTTP, with bad parameters, a kill, a cut and reboots | Held. An empty `regions` gets 400, and a wait on an agent that is not ready gets 503 at once |

The policies were not tried through the libraries, DNS or xDS, and no disk was full or stalled.
