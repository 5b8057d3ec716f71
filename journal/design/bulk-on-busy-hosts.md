# Bulk writes on busy hosts

**Problem (K1071).** With 3,000 agents at 0.2 of a core each, 100,000 rows from all owners took 11 s to 90% of the nodes and delayed other changes by up to 14 s.
The protocol threads computed for 11% of that time, and waited for input for 47%.

Unless stated, figures are from 8 virtual EPYC cores at a load average of 15 to 50, on cores reserved at a high priority. The builds are incremental.

```sh
# A: 12 agents on one core, which their steady load already fills.
taskset -c 7 zroute-lab run --nodes 12 --rows 100000 --regions iad,fra,syd,nrt --lookup-rate 100 \
    --phase steady:duration=4 --phase bulk-spread:rows=100000,duration=5,recovery=10
# B: one region on two cores. C: the same in a network namespace with `tc qdisc add dev lo root tbf rate 120mbit burst 256k latency 1s`.
taskset -c 6,7 zroute-lab run --seed 303 --nodes 12 --regions iad --rows 100000 --change-rate 500 --lookup-rate 100 --phase steady:duration=1 \
    --phase bulk-owner:rows=100000,duration=4,recovery=0 --phase bulk-spread:rows=100000,duration=5,recovery=1
```

## Wrong guesses

| Guess | What the counters of A showed |
| --- | --- |
| Shedding, failovers and fetches repeat the rows | No shed owner, no failover, and at most 7 merges in a run |
| A row costs far more than the benchmark's 0.6 µs | 1.45 µs in a profile of 9 real agents with 400,000 rows, and about 2.5 µs in A. That is 3 s of A's 14 |
| Small transactions wait for the slices of large ones | They did, for about 1 s. Without that wait the bulk change still took 13.8 s, and one small change 5.2 s |
| The flaps are wrong | A row that skips a delete gets another address, which is a stop. So the masks after 4.5 s are correct, and end only if the rows arrive sooner |

## The cause

Timers around each part of a step showed that at any moment two thirds of the agents had no slice to apply, and that validation went on for 11 s. The rows were still arriving.

The window of a path inside a region keeps 14 KB in the path's queue, and takes all delay above 2 ms for that queue. On a busy host a round trip is the time that both
ends wait for a core, 30 to 100 ms. So the window fell to 14 KB, and each link carried 140 to 470 kB/s. That also limits fetches, and the simulator does not model it.
[congestion-control.md](congestion-control.md) had noted the dependence, from one run.

| Option | Verdict |
| --- | --- |
| Kernel timestamps and QUIC's acknowledgement delay | Not built. The library caps that delay at 25 ms, and passes it to no controller |
| Subtract the gap between acknowledgements, as between regions | Not built. A sender that waits for its window has such gaps behind a real queue too |
| A larger least window | Not built. 38 connections of 128 KB overflow a host's link, also when no node is late |
| Subtract the lateness that both ends report in their hellos, and double the window | In the model of 38 connections at 400 Mbit/s, an overestimate of 40 ms filled the queue of 100 ms and lost 10.7 MB |
| **The same, but grow by 14 KB in each round trip, up to 256 KiB** | Chosen. That queue stays below 90 ms. With 60 ms of lateness, 2.5 MB take under 1.3 s instead of over 5 (modelled) |

The report is a peak of the last 1 to 2 s, so it overestimates. A shared link's queue can grow by that error.

## Each change's own gain

Each row includes those above it. The first has seven runs, and the others as many as they have figures.

| A | The bulk change, s | Other changes, p99, s |
| --- | --- | --- |
| `ece829d3` | 13.5 to 15.6 (four of them) | 8.3 to 10.3, and once 0.56 |
| Three lanes of staged transactions, four frames of validation in a step, and the cached gap list | 13.8 | 0.55, with a maximum of 5.2 |
| The window, doubling | 7.6, 7.1 | 1.1, 1.5 |
| The window as chosen, with other changes to overload and failover | 7.7 (one of three runs) | 2.9, 2.0, 1.8 |
| An owner counts a write of over 1,000 rows in full, so that its next batches are live | 7.4, 7.4, 7.5 | 0.55, 0.51, 0.45 |
| Instead, the three changes of the next section | 7.2, 7.8, 7.1 | 0.50, 0.50, 0.60 |

The p99 is one batch of 100 changes, so it depends on whether one such batch was bulk. The rule of the last row replaced that of the one before, because it also covers an owner
that writes only 33 rows of the burst.

| Other changes' p99 during the change from all owners, s; alternating | `ece829d3` | Up to the fourth row |
| --- | --- | --- |
| B | 5.1, 2.1 | 0.30, 1.25 |
| C | 6.0, 3.9 | 2.0, 2.2 |
| B, during one owner's change | 0.18, 0.21 | 0.20, 0.37 |
| C, during one owner's change | 0.18, 0.13 | 0.29, 0.21 |

The last row is the window's price: a longer queue on the link, and more work in each step.

| Change that was not timed alone | Evidence |
| --- | --- |
| The gap list keeps its sorted entries, and no row of a listed app is read | Each commit with a new entry sorted all again. That was 28% of one profile of a heal of 750 agents |
| A transaction that does not complete its owner's answer has no commit of its own | In that profile, those commits were the ones that published the list |
| Each node delays its checkpoint's rewrite by its own share of 60 s | 615 of 750 agents finished one within the same 10 s of an overload. One costs about 0.5 core-seconds, by [checkpoint.md](checkpoint.md) |

## With 3,000 agents

One run on 80 hosts, at `ce5f97d5`, which has the fourth row. Its hosts were not those of the earlier run, and the worst lost over half of their time to the hypervisor.

| s | `5db11bde` | `ce5f97d5` |
| --- | --- | --- |
| One owner's rows on half of the nodes; on 90% | 2.0; 4.0 | 1.4; 2.1 |
| All owners' rows | 4.7; 11.0 | 2.9; 5.6 |
| Other changes meanwhile, p99 | 14.1 | 6.4 |

Around the second change, an agent requested 213 offered items and merged 161 snapshots on average, and the fleet had 680,000 masks. Three changes followed, **none measured at that size:**

- The limit of a live transaction also follows the last 5 s of writes outside bursts. Writes took up to 0.7 s, after which a busy owner's batch can exceed one second's rows.
- The timeouts before a request grow by the node's own lateness.
- The release of closed gaps visits only those. The scan of all owners with a gap was probably the `extract_if` that had 2% of the profile.

The merges match the 16 owners a second that a node fetches while their transactions may be queued. That rule is unchanged, since it bounds the delay of a lost transaction.

## What stands in the way

In A the threads now wait for input for 2% of the time. The rows take about 3 s of its only core, of which the steady load leaves under half, so the masks after 4.5 s remain.

On the testbed, 1.45 µs a row on 0.17 of a core are 0.85 s after the first bytes have arrived. The profile is flat: on 750 agents the table has a fifth of the protocol thread, the
codecs 8%, and the allocator and new pages 6% each. No change here reduced the cost of a row without a gap.

| Not built | Why |
| --- | --- |
| A queue of bulk input in user space | One read of 512 KiB is about 10 ms of work, and a relay would then forward only as fast as it applies |
| Slices of 4,000 changes | They copy 30% fewer lists, about 5% of a row by estimate, and make each step four times as long |
| A live batch limited by its encoded size | At 20,000 changes/s a batch fills in 10 to 15 ms, and a hub's timer is mostly shorter |
