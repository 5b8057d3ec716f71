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

On a full or stalled disk a failed instance stayed routed, because its verdict waited for the fsync.

| Option | Verdict |
| --- | --- |
| Rewrite the row below a new epoch, as above | No epoch opens while a write is pending, and a stalled write may still succeed. Each verdict would cost every node a fetch |
| Drain the owner | One failed instance would unroute all healthy ones |
| A notice of failed versions, whose rows receivers withdraw | It needs its own anti-entropy, size limit and saved state. If the owner restarts, receivers keep a withdrawal that no digest shows |
| Never wait for the fsync | Every power loss could then lose a version that peers hold |
| Flood the verdict's transaction when the fsync has failed or is 250 ms late | Chosen, and the only one built |

The last was first rejected, because a lost verdict seemed to be a lost write. With the rule above it is not: it repeats a
committed row and wins over nothing. If the owner's log never gets it, the next start recovers it from the table or from peers,
like any version that a disk has lost. Replicas already apply transactions across a gap, so it passes the writes that wait.
Positive verdicts take the same path, so an instance also returns without the disk.

A verdict can now replace a row that a stalled checkpoint has yet to copy, so the checkpoint keeps a copy of that row.

## Writes that wait for a stalled disk

A verdict on a row whose own write still waits would publish that write, so it followed it, and a row whose stop waited was no longer
checked. On a stalled disk such a row stayed routed. A replacement that was queued behind a stalled write blocked all verdicts. And a
recovery waited for its epoch, so the holders of the lost rows masked the owner.

| Option | Why not |
| --- | --- |
| A verdict on the committed content, above the waiting write, and that write's change again above the verdict | The write's transaction becomes visible without that row, and a torn log can keep the verdict alone |
| Reserve a version below each write of a checked row | Unused versions are gaps, which need a new kind of change on the wire |
| Fail the waiting writes after a timeout | A disk that stalls for 2 s would fail writes that succeed today |
| Give up their versions as after a failure, and plan them again when the disk responds | Chosen, and the only one built |

The owner does that once a log write is 1 s old and a verdict, an epoch or a recovery may be waiting for it. It then has no pending
write, so verdicts and recovery need no special case. The stalled write may still reach the file, like a failed one, so a repeated
write skips admission: a refusal would promise that it has no effect. It costs one epoch and one checkpoint. Renewals wait for the disk
from then on; leases do not age meanwhile.

With a fixed timeout, a disk that always takes 3 s would never complete such a write. The repetition gets twice as long as the abandoned
write took.

Versions that restate acknowledged writes, after a quarantine or an epoch below a peer's, are not given up, since no client would write
them again. A disk that stalls on those still delays the verdicts of the rows that wait, and the next epoch. A [later change](../recovery/recovery-gaps.md#restated-rows-on-a-stalled-disk) removed those writes.
