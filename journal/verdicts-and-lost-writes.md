# Verdicts and lost writes

## Problem

An owner restarts from an old disk while the holders of a lost stop are cut off. Its check passes, or its lease ends, and the
verdict gives the old row a version above the stop. After the heal the higher version won, and the stopped instance was routed
again on nodes that had seen it stop.

## Options

A row that the agent rewrites now stores the version of the client's write. Recovery compares those. Replicas still compare
versions, so where the lower version wins, it needs a new one. Only the last option was built.

| Option | Why not |
| --- | --- |
| Put the stop back under its own version | The row's version goes back on the owner's side |
| Restate the stop in the next epoch | The epoch is announced before the fsync, so the holders would enter it and route the row until the stop arrives |
| Drop the row, and restate the stop | A crash in between loses a write that the holders have given up |
| Write it under unused versions below the next epoch | Chosen. It is part of the state that a replica must merge to enter the epoch |

A lost delete has no entry: the peer has seen the client's write and holds no row of that key. To know that, an owner with any
lease or check asks for the peer's whole state.

The first renewal after a start still wins over a lost stop. It is a client's write, later than the stop, and cannot be told
from a client that starts the instance again. Letting it lose would lose an acknowledged write. The fix had to keep this: a
verdict's new version used to make that renewal look like a repetition, which takes no version.

## Verdicts without the disk

On a full or stalled disk a failed instance stays routed, because its verdict waits for the fsync. These were weighed and not built.

| Option | Why not |
| --- | --- |
| Flood the verdict's transaction before its fsync | Its version follows the writes that wait for the disk. It would publish their content, or override them |
| Rewrite the row below a new epoch, as above | No epoch opens while a write is pending, and a stalled write may still succeed. Each verdict would cost every node a fetch |
| Drain the owner | One failed instance would unroute all healthy ones |
| A notice of failed versions, whose rows receivers withdraw | Only a new version restores a withdrawn row, so an instance that recovers stays unrouted until the disk works. If the owner restarts first, receivers keep a withdrawal that no digest shows |

The clean form is the last one for all verdicts: a set of failed versions for each owner, with a sequence number like the drain's.
It needs its own anti-entropy and size limit (a set can have 250,000 ranges, and a notice 64 KiB), a place in the saved state,
and a reversible withdrawal in the table.
