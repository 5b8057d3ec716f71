# Restart of most of a region

## Problem

On the testbed, 192 of a region's 240 agents restarted together with their tables, and were ready after 10.2 s. The target is 3 s.
About 30 of them share each host of 8 cores, so 3 s allow each about 0.4 s of CPU time. The logs of that run give the phases:

| From the restart | What happened |
| --- | --- |
| 0.4 to 4.2 s, median 1.7 | Each process validated its table |
| 5.5 to 7.5 s for most, 10 s for the last | It had the answers of its holders, and opened its epoch |
| 10.0 to 10.4 s | Nearly all became ready at once, since each waits for every owner, and so for the slowest check of holders |

## Changes

| Change | Its effect |
| --- | --- |
| A start that continues from a table with all own rows asks no holder | Simulated: the last epoch after 1.3 s instead of 2.7 s. Readiness did not move (median 3.6 s), because of the next two |
| A node with its own link into a remote segment uses it, and a query that has looped does not replace a reverse path | While hubs changed, each took the other for the way out. Of 700 nodes' answers, over 2,000 reached the hop limit, and now about 20 |
| An owner without a route is not counted as asked; a frozen table compares with a neighbor every 400 ms | Measured only with the previous row: ready after 2.2 s (median) and 2.9 s, from 3.6 and 4.1 s |
| Restored rows are validated without being encoded | Real agents, 400,000 rows: the restore takes 190 to 205 ms of CPU time, from 245. The table's layout changed meanwhile |
| Merges and snapshots read a row's version before they decode it | The protocol thread takes 143 ms of a restart, from 218 |

"Simulated" is `zroute-sim restart --nodes 2000 --core-share 0.15`, one run each, with a temporary patch that charged each step's real
CPU time. It has almost no rows. The real figures are single profiles of 43 restarts among 140 agents on a loaded machine.

With the first four changes, 58 of a region's 72 agents in a fleet of 900 at the testbed's density were ready after 5.3 s, and the other
nodes' p99 was 823 ms. **Both miss the target.** The testbed itself has not been run again.

### When the table is proof enough

A table holds every write that its process acknowledged, so a restart from it is like the end of a pause. The first version
stopped there, and two scripted tests failed: an earlier process had started with a lost disk while the only holder was cut off, and
the holder returned during the next downtime. So the table records whether its rows are known to be complete. That begins with a new name,
or with a check that every queried member answered while all were connected. It ends when a peer turns out to be ahead, or
holds a link record of a process other than the table's. No clock is involved.

Skipping the wait for half of the stored addresses too failed 2 of 2,000 seeds, in which the first table lacked an unknown member.

Sharing holder queries within a region was not built, since the common case now sends none.

## What remains

- **CPU.** A restart takes 0.35 s with 140 members and, by the simulator, 0.15 to 0.2 s more with 3,000. Half of the first figure is the
  table's validation, which is bound by cache misses. Thirty restarts thus need about 3 s of a host's free cores by themselves.
- **Starting nodes become hubs.** Ranks ignore readiness, so the lowest restarted ranks take over from the survivors one after the other,
  each with up to 90 links. At 8% of a core, one such node fell over 1 s behind, and held up its children and all queries through it, until 4.9
  to 6.1 s. That is also the likely cause of the other nodes' p99. Not tried: ranking a starting node last until it is ready. It changes
  the direction of live links, and doubles the link records of a restart.

## Ready nodes keep their roles

In this attempt, a hello said whether its sender was ready. Nodes preferred ready uplinks and cross links, and a ready hub stayed one until it had
two ready uplinks. Ranks did not change. `zroute-sim restart --nodes 1000 --core-share 0.04 --failures kill-region --downtime-seconds 8 --seed 1`, one run each:

| Simulated | Ready, median and maximum | All routed | Others' p99 | Records |
| --- | --- | --- | --- | --- |
| Before | 1.6 and 1.9 s | 2.3 s | 258 ms | 1,098 |
| After | 1.4 and 2.3 s | 2.3 s | 160 ms | 1,348 |

It protects the other nodes and does not shorten the restart. It was not kept, since it has had no sweep and no run on real hosts.

## A restart under long round trips

In seeds 121376110 and 84919007, a fleet of about 80 restarted under 1 s of round trip, with 10 Mbit/s for each region. Writes missed P3
more than 10 s after the last fault. Counts of the packets between regions showed why:

1. A restarted node dials two stored addresses and a seed every 300 ms until its link map shows other members. That takes about five round
   trips from the first answered dial, and every dial meanwhile became a link: 770 and 400 across regions.
2. Each link lengthens two records, and carries all records until the map shows that it is spare. They reached 10 and 20 MB/s.
3. The simulated uplinks queued 10 and 64 s. Heartbeats were overdue, so every link carried their repair, and a node closes no link before it is ready.

**A wrong guess:** that selection widens its dials too early. Over four fifths of the dials were the search's.

An answer now cancels the search's other handshakes, and the search waits until the map reaches the peer, for at most 5 s. Previous neighbors
are still dialed, since they are the links that the node needs. Inbound links do not count, or joining nodes could keep a seed from searching.
In both seeds the queues stay below 40 ms.

| Simulated restart of 74 nodes in 3 regions with 355 links; added one-way delay | 0 | 250 ms | 500 ms | 1 s |
| --- | --- | --- | --- | --- |
| Most links, before | 617 | 960 | 1,333 | 1,649 |
| Most links, after | 612 | 353 | 304 | 308 |
| MB across regions in 12 s, before | 2 | 101 | 189 | 186 |
| MB across regions in 12 s, after | 2 | 6 | 7 | 8 |

Before, each run with a delay ended with a healthy server counted as dead. Pacing records by congestion reports was not built: the queue
of seed 84919007 grew to 13 s within one second, before any report could return.
