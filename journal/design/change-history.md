# History, reverts, the removal limit and cursors

A trial in which an orchestrator deleted 24,160 rows left no log line, metric or record, and no way back. A watch that
reconnected loaded 83 MB again. Only the options with numbers were built; the others were rejected by reasoning.

## Recording

| Option | Result |
| --- | --- |
| Keep the change feed on, and record on the watch thread | It allocates several strings per change, wakes a second thread, and has no earlier row |
| Record only the earlier row, and derive the later one from the next entry or the table | About a third smaller, but one skipped change makes other entries wrong, and a read needs the protocol thread |
| Copy the table's raw records | Ties a file format to the table's layout and its templates |
| **Both rows, from `Store::write_row`** | One hook for transactions, merges and purges. The later row omits the IP, app and metadata that it shares |

`receiver 8 compare-history` runs receivers with and without a history in turns, and sums each turn's shortest time. Wall times of separate
runs were useless: on the shared machine they varied from 5.4 to 8.0 µs per change. Two groups without a history differed by under 0.5% on the
steady load, and by up to 8% on the first load. The base is the state machine alone, without sockets or encryption.

| Variant | Steady load | Bulk changes of 100,000 rows |
| --- | --- | --- |
| Plain appends | +5.7, +6.8, +5.6% | -13.6 to +8.4% |
| **With a prefetch of the next four cache lines** | +3.5, +3.1, +3.0% | -1.0 to +4.8% |

The first guess was the second search for the row. The profile showed the stores instead: a record has many small ones, and they filled the store
buffer while the ring's cold lines were loaded. Removing that search is the next step if the rest of the apply path becomes faster.

A second's changes may fill the ring once, and the rest are a gap. Otherwise a bulk change would pay for entries that it overwrites at once.

The ring has 2 MiB, because an agent should fit in 56 MiB. That is only 9 s at 2,000 changes a second; ten minutes would take 130 MB.
So the log line on a fall of routes names the actor while the ring still has it, and the long history is the owner's.

## The actor

It is in the transaction's header, behind the tag that also holds `replaces_route`, so a write without one has no further byte. A pack has
a dictionary of actors. A control change would have taken a version and a tombstone, and would have looked like a stop.

## The owner's history

| Option | Result |
| --- | --- |
| In the log | Its transactions lack the earlier rows, and each start replaces it |
| A synced file | A second `fdatasync` for each write |
| **Unsynced files, and a reply waits up to 100 ms for the `write`** | A kill loses nothing that was acknowledged, and a power loss leaves a gap |

1,500 sequential writes had a median of 2.78, 2.83 and 2.94 ms before, and 2.60, 2.74 and 3.24 ms after, on a loaded machine.

A wrong revert is worse than none, so completeness is not a marker that a crash could lose. Each frame has the highest version and the digest of the
rows before and after it. Any mismatch between neighbors is a gap, whether a torn tail, a backup, a deleted file or a full disk has caused it.
A merge from peers is one too, since it shows only results. A revert crosses no gap.

An earlier gap can hide an actor's changes, so `before_actor` refuses after any gap that is not older than `since_seconds` (K840).

## The removal limit

It is checked in the plan, where a write's effect on pending rows is known, so concurrent writes cannot pass it together. The base is the peak
within the window, since the current count falls with each removal. One route always passes, or a server with three rows could stop none.
A drain is exempt: it is an operator's act, and changes no row. A moved address is no removal.

## Cursors

| Option | Result |
| --- | --- |
| Send the current rows of the keys that the ring names | No cost without watchers, but masks, standings and returns of owners are not in the ring, and each would need a rule |
| **Keep the encoded lines of each filter** | Exactly the stream that the client would have had. It costs up to 8 MiB, and encoding for 60 s after a watch ends |

A snapshot is not of one instant, so a cursor from before its end also names the positions at which it has read the owners. Without them a replay
would send versions that are older than the snapshot's. With 16 MiB, the test of the largest owner's watch reached 126 of its 128 MiB.
