# The cost of catching up

## Problem

[Among 3,000 agents](../measurements/where-the-time-goes.md#run-3-a2b7f369-beside-030) the backlog of 10,000 changes/s never drained (K862), a heal took 13.8 s, and starts without tables took 17 s.

Each snapshot listed the versions of all rows of its owner. After a long load that is one range for each row, however little the requester lacks. The sender scanned and sorted
them, both ends encoded them, the requester compared them with its rows in up to three scans, and the checkpoint stored them.

## Changes

1. **Differences.** Without forks, the unseen entries and tombstones end all that has ended. The sender then lists every dot that the requester has seen as held, which is about one range
   and needs no new format. The requester scans its rows at most once, and not at all if no missed change is a delete or was superseded. Recoveries and repairs keep the exact list.
2. **One difference for all children.** A hub serves each owner about eight times in a heal, so it keeps the last difference of each.

[The benchmark](../../experiments/catch-up/README.md) has 3,000 owners of 133 rows, and rounds of 10,000 changes with a Zipf distribution over owners, a tenth of them deletes. A round differs in 1,500 owners.
Three alternating runs on a busy machine, in ms for a round. Serving includes the decoding of the reply, and merging the checkpoint's records.

| | 56894347 | Change 1 | Changes 1 and 2 |
| --- | --- | --- | --- |
| The same changes as live transactions | 17.5, 17.3, 16.6 | 17.2, 19.1, 16.3 | 18.9, 19.3, 18.4 |
| Requesting | 3.6, 3.4, 3.3 | 3.4, 3.4, 3.3 | 3.6, 3.6, 3.5 |
| Merging | 66.3, 66.4, 65.7 | 29.0, 29.5, 27.8 | 30.2, 31.6, 29.7 |
| Serving the first requester | 42.7, 41.9, 41.7 | 21.4, 23.3, 21.0 | 25.8, 28.1, 25.7 |
| Serving each further one | Not run | As the first: 25.6 and 26.4 in the last build with its cache off | 10.0, 10.3, 9.9 |
| Replies, kB | 256 | 160 | 160 |

The requester now pays 1.8 times what live changes cost, and paid 4.1 times. Keeping a difference costs its first requester about 3 µs.

**What remains.** The first reply still scans the owner, which is 45% of it. An index by version would cost every live change. An owner with over 64 missed deletes, or with a forked history, gets the exact list.

### In a fleet

Simulated with temporary patches: 120 to 150 nodes, with the work, slices and timers that grow with the members scaled to 3,000. A change costs 5 µs. A served and a merged snapshot cost 95 and 110 µs
before change 1, and 40 and 25 µs after it. **These costs are inputs,** from the benchmark at the testbed's speed. Each figure is one seed.

| | Costs before | Costs after |
| --- | --- | --- |
| Heal of the largest region, s | 23.4, 24.8, 25.2 | 12.1, 11.8, 12.6 |
| 8 s at 10,000 changes/s on 4% of a core, then 12 s at 2,000: further time until equal tables, s | 9.8, 21.4, 5.5, 5.6 | 1.1, 7.8, 0.2, 1.3 |
| The median start without a table beside three starved servers, s | 11.0, 12.9, no result in 60 s of real time | 6.4, 10.7, 4.7 |

**30 real agents showed no gain.** With 30,000 rows and a cut of 10 s at 100 changes/s, three alternating runs of `zroute-lab` healed in 1.81, 2.06 and 1.78 s without differences, and in 1.83, 1.88 and 2.22 s with them.
The region received 0.39, 0.42 and 0.37 MB, against 0.36, 0.36 and 0.46 MB.

**So the lists do not explain the 58 MB of the large heal:** 3,000 of them are about 1 MB. In a simulated heal of 500 nodes, replies were a sixth of the bytes that entered the region. The rest were
heartbeats, hellos, link records and digests. The 58 MB are not traced.

**K862 stays open.** `zroute-sim overload --emulated-nodes 3000` with 24 nodes on 2% of a core does not recover in any of eight seeds. In a like run of 48 nodes, merges and their replies took 3% of the CPU time after the load,
and heartbeats 40%. That overstates them, since the budgets of heartbeat requests and link records do not scale. With heartbeats unscaled and 1.2 to 1.5% of a core, link records sustained the same state without any load.

## The wait of a start without a table

The suspect was the pacing of fetches. **It is not the cause.** Simulated, 30 of 300 nodes were ready after 2.1 s (median), and after 1.9 s with every timer that grows with members or fetches scaled to 3,000.

Such a start asks every member for its own rows, waits up to 10 s for those answers, and up to 8 s for each owner's confirmation. So one starved server delays all starts equally, which is what run 3 shows:
all took 17 s and waited for input, and just before, the nodes of a host with 61% of its time stolen had been 17 s behind. Its logs are gone, so this is an inference.

| 12 of 120 nodes start, with the costs after; three seeds | Median, s | Last, s |
| --- | --- | --- |
| No starved server | 2.6, 2.8, 2.4 | 2.8, 3.0, 2.6 |
| Three on 1% of a core, which wait up to 600 ms for it | 6.4, 10.7, 4.7 | 6.9, 10.9, 8.4 |
| The same, and the wait for holders ends after 4 s unless rows are suspected to be lost | 6.4, 8.3, 4.7 | 6.9, 10.5, 8.5 |

The shorter wait was not adopted. It gains 2 s in one seed, and widens K13, since a slow server can be the only holder of a stop.

**The cold start** took 7.3 s among 150 simulated nodes, and 12.7 s with the timers scaled to 3,000. The likely wait is the pacing of a starting node's link records, 4.5 s apart among 3,000 joiners.
It [prevents a collapse](control-plane-damping.md), and is unchanged.

## What gained nothing

Simulated, in the overload above, as the mean of each second's p99 in s. With the costs after, it is 3.9, 5.4, 2.9 and 4.2.

| Option | Result |
| --- | --- |
| Sync does not yield to late input | 3.9, 5.3, 2.9, 4.2 |
| Passes over the fetches five times as often | 2.6, 11.3, 4.9, 4.2. The heal took 12.0, 12.0 and 12.8 s |
| Twice the slack before a node leaves a late parent | 5.3, 5.1, 1.9, 5.2 |
| Fifty times that slack | 3.4, 3.7, 4.1, 4.2 |

## Wrong guesses

- That a node with late input, which merges one slice a second, could never drain its backlog. Few nodes are that late for long.
- That the checkpoint still scanned the owner for each merge. Since 06ec601f it stores the snapshot as it arrived, so only its size mattered.
- That the first seed's gain from faster passes was real. The overload is chaotic, and the next seed lost twice as much.
