# Unverified rows: a start that cannot ask every member

## Problem

A quorum protected the rows that a start inherits from a backup or from its peers. It failed in both directions. A majority can lack the only holder of a
stop (K13, K88), and a start without one accepted no write, even if it reached every running server (K511). Earlier entries called K13 unavoidable, since a
silent holder looks like a dead member that holds nothing. That is true, but one answer is right in both cases: do not route those rows. No promise forbids it,
since a server that has lost its disk is not healthy, and a reboot already has that effect.

## Options

| Option | Result |
| --- | --- |
| Mask the owner until all have answered | Not built. One dead member would keep every table in the fleet incomplete, and a last known route to a stopped instance still breaks P6 |
| Write a `conflict` verdict for each inherited row | Not built. It costs one change for each row in both directions, and a peer that is confirmed before that commit routes the old rows |
| A `min_verified_version` in the writer's record | Chosen. The standing is computed. The record is a dot of the owner's first answer, so no replica is confirmed without it. One more record ends the wait |

A writer raises the version only if its boot has an earlier writer, so reboots and new servers are unchanged. The original disk is trusted with a quorum, as before.

The quorum then decides only freshness, and needs two rules instead of three: a majority, or a ready neighbor. The regional witnesses are deleted.

## Mistakes on the way

- Every new server first had a raised version in its record, which covered no row. When a successor's clock was a day behind, that record outranked the successor's and put its new rows
  in conflict. The unchanged value also caused no announcement after a late merge, so the owner never asked again.
- A peer reports a row that it has withdrawn for a lost stop only if the row is `Current`. An unverified row would have been routed for up to 2 s after the verification.
- An empty disk beside peers that had all rebooted saw no earlier run, and so waited like a new server. I first let new servers go on too, but after a restart
  they could have given each other a quorum. It now asks the peers what their disks have stored of its name.
- A repeated stop took a version only after the loss of a quorum, since no replacement could start among fewer members. Now one peer suffices, so each death counts.

## Cost

- After the loss of disk and table within one boot, one dead member keeps all earlier rows unrouted until a client writes them. Lease renewals are such writes. `zroute status` names the member.
- Leases and checks of those rows did not run meanwhile, which was [K801](../bugs/leases/k801-unverified-rows-are-not-monitored.md).
- A backup beside one ready neighbor in a minority is fresh, and may list older versions of its rows, none of them routed. It waited before.
- A start on its own disk without the table, in a minority, has its rows unrouted from 10 s on. Release 0.3.0 masked them after 25 s, or kept them with regional witnesses.

## The original disk

The first version trusted the original disk with any quorum, so a snapshot beside one ready neighbor that had missed a stop routed the stopped instance. Such a start now asks every member
with a working path, waits for them, and needs the answers of over half of all members. Reboots are unchanged, since they inherit no routable row.

Waiting for dead members too, as a backup does, would close K13. But then one dead server would unroute each agent that restarts in a new container. `disk_snapshot_beside_one_ready_neighbor_routes_no_inherited_row` is the test.

## What no design avoids

In each pair, every node in reach has the same state and gets the same packets in both executions.

| Id | One execution | The other | The safe answer would break |
| --- | --- | --- | --- |
| K13 | A block snapshot is restored and the table deleted, within one boot. The holder of a later stop is dead | The table is deleted, as in a new container. A member that holds nothing is dead | An agent restart changes no route of a healthy server |
| K14 | A snapshot from the time as the only member starts, with `bootstrap` or without another seed | The only member reboots | A fleet of one would never be fresh again |
| K291 | A replacement of member M, unknown to all in reach, holds the stop. M has answered | No replacement exists, and no stop | P1's recovery: no recovered row would ever be routed, even with all members running |
| Older listings | The dead member holds a later version | It holds none | P1 and P8: the owner could list no recovered row while any member is dead |

A disk has no trace of its own future, so recognizing a snapshot needs state outside it. Within a boot that is the table, and a start with the table lacks nothing.
The mount's id also changes with each new container, and not with a rollback in place. After a reboot no inherited row is routed.

K291 and K14 still show: `owner_recovers_a_write_that_only_one_of_two_namesakes_holds` and `disk_snapshot_from_before_the_other_members_founds_no_cluster_with_bootstrap`
are expected to fail, as is `disk_snapshot_that_starts_at_a_heal_waits_for_holders_that_still_count_as_dead` for K13.

The threshold first applied to the versions of writes, so a clock that was behind defeated it: see [K800](../bugs/recovery/k800-threshold-below-lost-versions.md).
