# Snapshots in pages, and fair shares of the table

## Problem

A snapshot was one message of up to 400 MiB. The sender held it three times (copied, sorted, serialized) and the receiver
twice. With one owner of 250,000 rows of 1 KiB, the restart of one replica aborted all three replicas at 512 MiB of
`RLIMIT_DATA`. On a 1 Mbit/s link, the same message held up a single-row owner for as long as it took.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
| --- | --- |
| Each page is a snapshot of a range of versions, oldest first | The receiver would record a version whose replacement is in a later page. A third node that merges from it then drops a row that was never deleted |
| The same, newest first | That equals applying the transactions in reverse, which is allowed. But below the watermark there are no tombstones, so nobody knows which page a delete belongs to, nor where a transaction ends. "Delete a, start b" would be split |
| Pages of whole apps | One app can be the whole owner |
| A cursor at the sender over a frozen copy | The copy is the problem, and the table has no versions of rows |
| Staging under a second, hidden owner in the table | The final move needs the old, the staged and the new rows at once |
| Stateless pages, with a last reply that lists all held versions | Chosen |

The request lists the versions that earlier pages account for. "No longer held" never becomes untrue, so any neighbor that
has seen as much can continue, and the last reply with the pages is one consistent snapshot. The merge rule is unchanged.

Transactions chain through shared keys, so no order of partial merges keeps them all whole. A later merge therefore stages
its pages, up to 48 MiB, and beyond that masks the owner. Masking was first done as for a deferred change, which keeps the
rows as last known. With the staging limit set to 1 byte, 57 of 500 paged seeds then showed part of a transaction. A load now
hides the rows. The same sweep (667 paged seeds) then found only the masking itself, in 19 seeds, and three failures that
also occur without pages.

## Page size

A fixed size fails at one end: 2 MiB take 17 s at 1 Mbit/s, and 32 KiB need 8,000 scans of the largest owner. The requester
sizes each page to arrive in 1 s, and grows it at most eightfold.

Routed queries were first charged to the neighbor's work budget, as before. Each page scans the owner, so a recovery of 130
pages ran out of budget, and each ignored query cost a timeout of 3 s. They now wait in a queue like fetch requests.

## Starved agents

At a load average of 150, an owner of 250,000 rows with an empty disk was once not ready after 120 s, where 12 s is normal and other
steps were 2.4 times slower. No logs were kept. The first guess was a timeout that restarts the transfer. The same symptom appears
with no timeout at all, when the four agents share one core with 20 busy loops.

Each page of a recovery cost its holder a scan of the owner, an estimated 50 ms of CPU time whatever the page's size. Once that took over 1 s,
each page was smaller than the last, and 32 KiB need 8,000 scans. That would take hours. With only the holders starved, by 40 loops, pages took 2 to 5 s
from the first, and so never left 32 KiB.

| Defect | Change | Evidence before it |
| --- | --- | --- |
| A fixed delay above 1 s shrinks pages to the minimum, in fetches too | A page may take 1 s longer than the least delay since the last page of 32 KiB | Simulated, with a round trip of 1.04 s: 4 MB took over 120 s. Now under 10 pages |
| A recovery scans for each page, however small | It uses the page cache, but only pages of the holder's current state | The run above |
| The wait of 10 s for a page included the owner's own pauses | It counts run time | Simulated: after a pause of 12 s the owner published part of a transaction |
| The wait of 10 s for holders counted from the first query, so after a longer recovery no other holder was awaited | It counts from the last recovered rows | Simulated: the first table lacked a row that a connected node held |
| A page that takes over 3 s was requested again, and each copy delayed the next page, toward the limit of 10 s | Both timeouts grow by twice the previous page's delay, at most 20 s | A unit test. A slow simulated link does not show it, since the holder's statements, which trigger a repetition, wait behind the page |

With the changes together, on a shared machine, one run each: the starved owner had 94,000 rows after 91 s, in pages of 1.2 MB on
average. Before, it had 95 pages after 98 s, which together were below the staging limit of 48 MiB. At that rate it needs 240 s,
20 times the normal time on a 21st of a core. With the holders behind 40 loops it had 122,000 rows after 199 s,
and before, 29 pages of 32 KiB after 97 s.

Two suspicions were wrong or unconfirmed. Two holders in different states did not restart each other's pages in the simulator: the late
page repeats a range, and is dropped. A change to a holder that has seen less does restart the transfer once, as it must. And
`writer/stall.rs` takes no part in a start, which writes no log before its first epoch.

An owner still gives up on a holder that sends no page for 10 to 30 s of run time. It then publishes the pages that it has loaded, and
recovers the rest when a holder answers.

## Fair shares

Reserving limit / members for every member leaves nothing for an owner that needs more. So the limit stays open to all, and
an owner within its share may exceed it. On a file system, the shares need real room. The first version kept a quarter of it
for them, and used one threshold for owners and receivers. On 16 MiB, twelve owners filled their shares, the table's
worst-case reservation for the thirteenth no longer fit, and receivers refused rows that their owner had just admitted.

| Part of the file system | Use |
| --- | --- |
| 60% | Open to all owners |
| 10% | The shares. With the above, still below the next row |
| 75% and 12.5% | The same two at receivers |
| 12.5% | Copies during a commit |

## Measurements

Release builds on 32 shared cores at a load average of 58 to 79, so the times are noisy. The new build also has the resumed
table and health checks.

| Cold restart at 400,000 rows, on loopback, six runs | 0.1.0 | Pages |
| --- | --- | --- |
| 2 owners, median (range) | 670 ms (547 to 1,027) | 1,000 ms (680 to 1,418) |
| 20 owners | 610 ms (457 to 709) | 770 ms (627 to 930) |

The likely causes are one scan of the owner for each page, and that the next page is requested only after the previous one
is stored. Neither was measured alone.

| Peak `RssAnon` with rows of 1 KiB | MiB |
| --- | --- |
| Replicas of 250,000 rows, in a first merge, later merges of 40,000 and 100,000 rows, and the owner's recovery (test profile) | 44 to 78 |
| Replicas while transactions of 5 MB flood | 17 to 78 |
| Replicas while transactions of 57 MB flood | 103 and 175 |
| The owner of those transactions | 235 |
| An owner of 220,000 rows that restarts; 13 to 54 since [log-streaming.md](log-streaming.md) | 766 |

## Open

[bulk-streams.md](bulk-streams.md) has since bounded the replicas of large transactions, and the lost state. The owner's row remains.

- A first merge gains on its owner by one page per round trip, so across 200 ms it ends only if the owner writes less than
  10 MB/s.
