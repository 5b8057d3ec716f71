# An owner's rows on a full table

## Problem

Rows are stored once, in the route table, so everything that an owner does for its peers needed space there. On a full file
system, eight open simulator seeds failed in two ways.

- An owner with an empty disk could not store the rows that it recovered. It never opened an epoch, so its table stayed stale and
  every restarted peer masked it.
- An own transaction that did not fit stayed staged. Meanwhile the owner served no snapshot, opened no epoch and wrote no checkpoint.
  Admission cannot prevent that: a stop is never refused, and other owners can take the space during the fsync.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Reserve nothing for deletes | It fixes the seeds with a large delete, and no stop or recovery. An unreserved commit is not atomic either |
| Drop other owners' rows for space | The file may have none. It also unroutes healthy servers |
| Open the epoch with the versions alone, and let peers serve the rows | The owner could write no stop and give no verdict for instances that peers route to |
| Always keep the own rows in a second table | Twice the memory and the time for each write of every owner |
| Move them to a private table while their changes do not fit | Chosen. The normal path costs one branch |

## Design

The private table is the same type as the shared one, so planning, recovery, checkpoints and snapshots only ask which table has
the owner's rows. The shared table keeps its outdated copy and the saved state that belongs to it. The owner is masked there like
any deferred one, and stops withdraw their rows at once. Every 100 ms the node tries to copy the changed rows back.

- A write is acknowledged only once the shared table has its rows, since no interface may report a change before lookups see it.
  Peers apply it before that. A renewal of an unchanged row is acknowledged at once.
- After a recovery, or while more than 1,000 rows are copied back, the copy is hidden too, since it could show a row going back or
  a part of a transaction. No renewal is acknowledged then, so leases do not age.

A start whose log does not fit in the table still fails with that error.

## A withdrawal whose change is lost

A full table withdraws the row of a stop that it cannot store. If the owner then lost its disk, that node alone kept the row unrouted,
and all others routed to a stopped instance.

| Option | Verdict |
| --- | --- |
| Reserve space for stops | No reserve is enough: a stop is part of a transaction of any size, which applies whole or not at all |
| Give the row the stop's version in place | The rest of the stop's content is unknown, so one version would name two values |
| Report the row to its owner, which rewrites it | Chosen. A withdrawal in a replica that is current can only be of a lost change |

The new row keeps the version of the client's write, like a verdict, so the real stop or a later start wins if another holder returns.
Failed checks withdraw rows too, and must not stop an instance for good, so a second flag in the record tells the two apart. It also lets
a withdrawal outlast a verdict that the restarted owner issues before the report arrives.
