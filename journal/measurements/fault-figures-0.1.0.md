# Figures under faults and overload of release 0.1.0

These figures come from [the lab](../../testing/zroute-lab/README.md), which defines them: real agent processes on one host, over an emulated
wide-area network. The fleets are small, so they say nothing about effects that need thousands of nodes.

## Method

The commit is `5e34eb4`. The host is an otherwise idle virtual machine with 32 AMD EPYC cores; its hypervisor has other
guests. Unless a table says otherwise, the load is 400,000 rows, 2,000 changes/s and 50,000 lookups/s on each node, and a
row is one run. Every run checks every answer and compares the final tables with the acknowledged writes. A check passed
unless this page says that it failed; P4 is `inconclusive` wherever a lookup was late.

```sh
cargo build --release -p zroute -p zroute-lab
lab="target/release/zroute-lab run --lookup-nice=-10 --phase idle:duration=3"
medium="$lab --nodes 56 --regions iad,sjc,gru,fra,sin,nrt,syd"   # floor 140.5 ms
small="$lab --nodes 16 --regions iad,fra,nrt,syd"                # floor 125.1 ms
```

*Late* counts lookups that ended over 5 ms after their scheduled time; the idle phases had 0 to 774. *Busy* and *steal* are
the host's CPU, as a mean over the phase. Misses are in bold.

## Slow lookups

Over all runs on this page, with [the control](../../testing/zroute-lab/README.md#slow-lookups-and-their-control), whose sections are about a seventh as long:

| | Lookups | Control |
| --- | --- | --- |
| Sections over 5 ms, for any reason | 93 | 13 |
| Stalled: over 5 ms without the wait for a core | **3** | 1 |
| Page faults, in all | 13, all while agents restarted | |
| Repeated reads, in all | 0 | |

All four stalls were in the rolling restart, at 27% steal, and failed that run's P4 check. The lookups had no more slow calls
than the control predicts.

## Bulk changes

```sh
$medium --seed 1 --phase bulk-owner --phase bulk-spread --phase bulk-spread:rows=400000,recovery=5   # and seeds 2 and 3
```

Each cell has the three seeds.

| | Target | 100,000 rows, one owner | 100,000 rows, all owners | 400,000 rows, all owners |
| --- | --- | --- | --- | --- |
| The bulk change to 99% of nodes, s | 2 | 0.60, 0.49, 0.43 | 0.50, 0.37, 0.38 | **2.06**, 1.46, 1.51 |
| The same from the request's scheduled time, s | | 1.18, 1.11, 0.90 | 0.51, 0.38, 0.40 | 2.14, 1.52, 1.57 |
| The owner's next stop, times its floor | 1.5 | 1.37, 1.09, 1.17 | | |
| Other changes, p99 in ms | 211 | 194, 166, 165 | 197, 171, 160 | **267**, 180, **224** |
| The same from their scheduled time, ms | | 209, 190, 182 | 259, 258, 233 | 1,119, 684, 546 |
| Late lookups of 8.4 million (idle: 0, 293, 404) | 0 | **11,450, 1,153, 1,882** | **14,860, 200, 1,666** | **55,672, 18,846, 10,152** |
| Slowest lookup, ms (idle: 4.9, 6.2, 5.5) | 5 | **10.4, 7.5, 8.5** | **10.2, 5.3, 8.4** | **20.1, 9.8, 9.2** |
| The call alone, p50 in µs (idle: 0.5 to 0.6) | 0.2 | **0.72, 0.69, 0.66** | **0.72, 0.66, 0.68** | **0.78, 0.70, 0.72** |
| The call alone, p99.99 in µs (idle: 54, 51, 45) | 50 | **183, 157, 132** | **174, 130, 136** | **328, 216, 208** |
| Largest RSS, MiB | | 79, 78, 78 | 79, 73, 78 | 97, 103, 103 |
| Busy % (idle: 9 to 11) | | 34, 29, 28 | 30, 25, 26 | 56, 48, 50 |
| Steal % | | 1.5, 0.7, 0.0 | 3.1, 0.2, 0.1 | 8.8, 0.3, 0.2 |

The 400,000-row change, four times the size that the target names, failed the P3 check with seed 1. All 56 agents apply a bulk
change at once on 32 cores, which they share with the lookup threads. Those threads then wait for a core, so lookups are late.
No call stalled, had a page fault or repeated a read.

## Faults that must change no route

```sh
$medium --phase pause --phase starve --phase stall-disk:recovery=2 --phase node-loss --phase steady:duration=15,loss=20
```

Propagation is among the nodes without the fault; without any fault its p99 is 155 ms. The restarts are from the run under
[Deaths](#deaths).

| Fault | Route flaps (target 0) | p99, ms | Maximum, ms | Ready, s (target 2) | Late lookups | Busy % | Steal % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 nodes paused for 4 s | 0 | 154 | 158 | | 18,061 | 22 | 0.4 |
| 6 nodes run 5% of the time for 15 s | 0 | 156 | 322 | | 0 | 21 | 0.1 |
| 6 disks stalled for 15 s | 0 | 155 | 159 | | 0 | 20 | 0.1 |
| 6 nodes lose 20% of their packets | 0 | 325 | 872 | | 0 | 24 | 0.1 |
| 20% loss between all regions | 0 | 245 | 986 | | 879 | 23 | 2.7 |
| Every agent restarted in turn, in 30 s | 0 | 161 | 1,333 | 0.78 (median), 1.41 (maximum) | 792,150 | 32 | 26.9 |
| One restart with an old disk | 0 | 156 | 159 | 0.54 | 0 | 20 | 0.0 |
| One restart with an empty disk | 0 | 156 | 159 | 1.33 | 449 | 23 | 0.1 |

A server with a stalled disk acknowledges its own writes only after the stall. A server that lost its disk may be
unroutable until it has recovered, which does not count as a flap.

## Deaths

```sh
times=duration=9,recovery=4
$medium --phase kill:$times --phase kill:region=iad,nodes=50%,$times --phase kill:region=fra,$times \
    --phase rolling-restart:recovery=3 --phase restart:disk=old,duration=6 --phase restart:disk=empty,duration=6
```

| Killed | Unroutable everywhere, s (target 7) | Flaps of healthy servers | Others' p99, ms | Slowest restart, s | Late lookups | Busy % | Steal % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One server | 6.35 | 0 | 155 | 0.75 | 69 | 20 | 0.0 |
| Half a region (7 servers) | 6.64 | 0 | 156 | 1.06 | 732 | 22 | 1.9 |
| A region (11 servers) | 6.49 | 0 | 156 | 2.58 | 291 | 19 | 0.1 |

## A cut

`$medium --phase cut:duration=600,recovery=20 --phase steady:duration=8` cuts off 14 nodes for 10 minutes, at 100 Mbit/s per
region. One server dies on each side. The commit is `14277cd`. Other work saturated the host until 2 minutes before the heal;
4 lookups stalled during the cut, which failed P4.

| | Target | Measured |
| --- | --- | --- |
| The other side is unroutable everywhere | 7 s | 6.53 s |
| Every change is everywhere after the heal | 10 s | 2.33 s |
| Fresh changes' p99 in the 20 s after the heal | 211 ms | 156 ms to the owner's side; **1,539 ms** to all, with the time to reconnect |
| Compressed bytes into the region, and out of it | About the differing rows | 8.1 MB for 13.0 MB; 13.6 MB for 25.6 MB |
| Route flaps | 0 | 0 |

## Misbehaving owners

```sh
$medium --phase steady:duration=5 --phase flood:duration=3,recovery=0 --phase flood:recovery=0 \
    --phase flood:rows=1,connections=256,duration=5,recovery=0 --phase repeat --phase repeat:interval=500,duration=5 \
    --phase malformed:duration=5
```

The target is that other changes are not delayed and memory stays bounded. An owner's default limit is 10,000 changes/s after
a burst of 500,000, which the first flood uses up. The fleet's rate includes the steady load, and the allowance of each phase's
unmeasured second.

| Load | Accepted and refused changes/s | Others' p99, ms | Maximum, ms | Largest RSS, MiB | Late lookups | Busy % | Steal % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Steady only | 2,000; 0 | 155 | 159 | 61 | 0 | 22 | 0.3 |
| One owner writes 100 rows at a time on 32 connections: the first 3 s | 180,000; 76,000 | **269** | 851 | 91 | 29,680 | 67 | 6.5 |
| The same for 15 s at the limit | 13,000; 888,000 | 157 | 172 | 90 | 26,746 | 43 | 20.3 |
| Single rows on 256 connections, 5 s | 16,000; 23,000 | 157 | 162 | 76 | 1,157 | 53 | 11.2 |
| Every owner repeats all its rows every 2 s, 10 s | 2,000; 0 | 156 | 161 | 76 | 3,186 | 21 | 0.2 |
| The same every 0.5 s, 800,000 rows/s | 2,000; 0 | 156 | 160 | 69 | 1,737 | 27 | 0.0 |
| 100 malformed transactions/s | 2,000; 0 | 155 | 159 | 68 | 0 | 19 | 0.0 |

At its limit an owner delays nobody. Its burst is a bulk change of 500,000 rows, which all 56 agents apply at once on the one host.
Three more runs of those first 3 s (`96a477a`) gave the others a p99 of 186, 206 and **258** ms, at 3, 4 and 10% steal.

## Headroom

```sh
$small --phase steady:duration=5 --phase restart:duration=5 --phase steady:duration=20,rate=20000 --phase burst:recovery=2
$small --rows 4000000 --setup-seconds 150 --phase steady:duration=5 --phase restart:duration=15
```

The agents have their default limits. CPU includes each node's own writes, a sixteenth of the fleet's on average.

| Changes/s | p99, ms (promise 2,000) | Maximum, ms | Mean CPU, % of a core | Largest RSS, MiB | Late lookups | Busy % | Steal % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 | 137 | 144 | 8 | 58 | 0 | 10 | 0.0 |
| 20,000 for 20 s | 141 | 164 | 35 | 67 | 0 | 28 | 0.3 |
| 200,000 for 5 s | 169 (other changes: 138) | 181 | 47 | 79 | 0 | 32 | 0.3 |

| | 400,000 rows | 4 million rows | Ratio (target: at most 10) |
| --- | --- | --- | --- |
| Mean RSS, MiB | 57 | 433 | 7.6 |
| Restart until ready, s | 0.89 | 4.59 | 5.2 |
| Steady p99, ms | 137 | 137 | |
| p99 in the phase with the restart, ms | 137 | 142 | |

### Rising rate

Each step offers its rate for 3 s, in transactions of 1,000 rows, with the owners' admission limit raised.

```sh
$small --settle-seconds 40 --agent-argument=--max-changes-per-second=2000000 \
    $(for peak in 400000 800000 1600000 3200000; do echo --phase burst:duration=3,recovery=6,rows=1000,peak=$peak; done)
```

| Offered changes/s | p99 from the commit, ms | p99 from the scheduled time, s | Others' p99, ms | Mean CPU, % of a core | Largest RSS, MiB | Late lookups | Busy % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400,000 | 174 | 0.19 | 138 | 53 | 90 | 724 | 32 |
| 800,000 | 179 | 0.67 | 140 | 99 | 119 | 7,136 | 58 |
| 1,600,000 | 986 | 5.6 | 139 | 106 | 124 | 1,146 | 62 |
| 3,200,000 | 313 | 10.4 | 139 | 106 | 131 | 1,979 | 62 |

Write throughput breaks first. Every agent levels off just above one core, which fits its single protocol thread, and the
fleet commits about 550,000 to 700,000 changes/s. Writes then queue at the client, which has one request in flight for each owner.
Committed changes still arrived within 1.03 s, no route flapped, and the final tables were equal.

A `steady` phase cannot measure this. It sends at most 100 changes a request, so the busiest owner's generator falls behind
between 50,000 and 100,000 changes/s.
