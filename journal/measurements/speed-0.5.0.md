# The heal, the bulk write and overload in 0.5.0

The testbed has 3,000 agents on 80 hosts of 8 cores, an MTU of 1500, 400,000 rows, 2,000 changes/s and 5,000 lookups/s on each node. Smaller runs keep its 38 agents on a host.
Each figure is one run. The hosts differ from run to run by more than most changes do. [where-the-time-goes.md](where-the-time-goes.md#the-limits) explains the limits and the columns.

## Before: 5db11bde

The hosts lost 11 to 14% of their time to the hypervisor, and the worst 50 to 66%. "Thread" is the `protocol` thread's time on the first 90% of the nodes: computing / in the kernel / waiting for a core / waiting for input.

| Event | Limit, s | Half | 90% | Last | Thread | Hosts busy | Why the last 1% were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 1.3 | 18.7 | 19.4 | 20.4 | 6 / 2 / 22 / 71 | 51% | No tail: all wait for others |
| Steady, each node's p99 | 0.14 | 0.155 | 0.183 | 0.90 | 3 / 1 / 3 / 94 | 26% | Two hosts with 63% stolen |
| Heal of a 10-minute cut of iad's 300, inside | 3.7 | **30.1** | **44.4** | **49.8** | 10 / 1 / 68 / 20 | 82% | Waiting for a core (82%), with 32% stolen |
| The same, outside | 1.1 | **15.9** | **19.6** | **50.6** | 7 / 1 / 28 / 64 | 63% | More work: they computed for twice the share of the time, on ordinary hosts |
| 100,000 rows from one owner | 0.6 | **2.0** | **4.0** | **27.7** | 8 / 3 / 31 / 59 | 65% | Three hosts with 57% stolen |
| 100,000 rows from all owners | 0.6 | **4.7** | **11.0** | **22.5** | 9 / 2 / 42 / 47 | 72% | Six hosts with 38% stolen |

| Other changes meanwhile, to 99% of the nodes | p50 | p99 | Also |
| --- | --- | --- | --- |
| Steady | 159 ms | 274 ms | 3.3% of a core, 88 MiB, 8.7 kB across regions per change |
| During the cut | 166 ms | 427 ms | |
| In the 90 s after the heal, **between nodes of the same side** | 169 ms | **20.3 s** | **1,329 MB entered iad for 14 MB of differing rows,** and 800 MB left it for 52 MB. 11,914 routes or tables turned stale. 31,678 datagrams were dropped |
| 100,000 rows from one owner | 327 ms | 722 ms | |
| 100,000 rows from all owners | **1.1 s** | **14.1 s** | **18,560 route flaps** in this phase or the previous one |

## Run 1: 750 agents on 20 hosts

**The question.** At the testbed's 38 agents on 8 cores, which functions take the time of a heal, a bulk write and an overload? One machine of 8 cores has
38 owners and no tunnels, so its profile says little about the work for each owner or the shared caches.

ece829d3. The worst host lost 18 to 36% of its time.

| Event | Half, s | 90% | Last | Thread | Hosts busy | Also |
| --- | --- | --- | --- | --- | --- | --- |
| Heal of a 2-minute cut of 75 nodes, inside | 9.6 | 10.4 | 10.6 | 13 / 2 / 63 / 22 | 93% | 16 MB for 5.9. Same side, p99: 0.98 s |
| 100,000 rows from one owner | 1.2 | 2.1 | 3.0 | 10 / 4 / 43 / 43 | 80% | |
| 100,000 rows from all owners | 2.5 | 3.0 | 5.0 | 10 / 2 / 44 / 45 | 76% | Others' p99: 0.61 s |
| The backlog of 10 s at 20,000/s | 17.4 | 19.1 | 22.4 | 8 / 1 / 35 / 55 | 70% | 615 rewrites of checkpoints coincided with it |

Rebuilding and sorting the table's gap list took a fifth of the protocol thread in the heal. No function had over 4% in the overload.

## Run 2: the share of sync

**The question.** Sync was made to yield because merges delayed live input on such hosts. Does its new share drain an overload faster there, without delaying fresh changes in a heal?

**It did not answer that.** 93bd21fc collapsed at the heal of a 90 s cut: 763 MB entered the region for 4.8 MB, and the tables still differed at the end, so the lab's final listings failed P1.
That is K1070 at a quarter of the size. One host had lost up to 49% of its time and was already behind during the cut. The control did not become ready, probably because it started while the first fleet still ran.

In the heal, the gap list took 28% of the protocol thread and the scrapes of the measurement 16% (K1300). The fleet made 120 failovers, 70 standby subscriptions and 1,200 link records in 5 s.

## Run 3: tolerance for late neighbors, with and without the share of sync

**The question.** Run 2 collapsed, and its control did not start. Do the changes to failover and to the window end that collapse, and is the share of sync a gain or a cause?

164c15c5 twice on the same hosts, the second time with the yield of sync restored and one slice in each step. Both still scraped the agents every 5 s after the heal.

| | The share of sync | The yield |
| --- | --- | --- |
| Time stolen from the worst host | 12 to 47% | 40 to 59% |
| Heal of a 75 s cut; bytes in for 4.3 MB | 7.1 s; 9.4 MB | 6.0 s; 8.9 MB |
| Same side, p99 | 0.61 s | 0.88 s |
| 100,000 rows from all owners: half; 90%; last | 3.5; 3.6; 10.3 s | 2.3; 2.8; 44.7 s |
| The backlog of 20,000/s: half; 90%; last | 14.5; 18.0; 24.5 s | 12.1; 16.5; 28.0 s |

Neither collapsed. The share of sync shows neither a gain nor a loss. The last nodes were on the host with most stolen time, and half of the hosts applied 20,000/s without a backlog.

## Run 4: 3,000 agents

**The question.** The 1,329 MB of the heal and the flaps of the bulk write have shown only at full size. Do they remain, and what do the starts wait for?

ce5f97d5, with a cut of 2 minutes. The hosts lost 5 to 19% of their time, and the worst 55 to 68%.

| Event | Limit, s | Half | 90% | Last | Thread | Hosts busy | Why the last 1% were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 1.3 | 19.8 | 21.2 | 21.7 | 6 / 2 / 21 / 71 | 50% | No tail |
| Heal, inside | | 13.0 | 14.8 | 16.0 | 11 / 1 / 47 / 41 | 84% | No tail |
| Heal, outside | | 8.8 | 10.8 | 12.5 | 7 / 1 / 26 / 66 | 61% | 23% stolen |
| 100,000 rows from one owner | 0.6 | 1.4 | 2.1 | 5.7 | 9 / 3 / 39 / 48 | 75% | 54% stolen |
| 100,000 rows from all owners | 0.6 | 2.9 | 5.6 | 15.6 | 11 / 2 / 47 / 40 | 79% | 36% stolen |
| 100 start without tables | 1.0 | 21.0 | 27.7 | 53.0 | 9 / 2 / 21 / 68 | 54% | 50% stolen |
| 192 of fra's 240 restart | 0.9 | 20.2 | 21.4 | 23.2 | 10 / 2 / 63 / 25 | 88% | They share saturated hosts |

The heal moved 28.5 MB into the region for 4.9 MB, with a p99 of 1.9 s on the same side, and no stale table or flap. During the rows from all owners, other changes had a p99 of 6.4 s, each agent requested 213 bulk items
over a backup path, and healthy owners were masked 680,000 times. No write was lost, no version went backward, no stop was undone, and all final digests were equal.

## Run 5: both releases on the same hosts

**The question.** Run 4 had other hosts than 5db11bde, and slower starts. What has each event gained or lost on the same hosts? And what do 750 agents take there, with four times the CPU time for each?

afd7f621, then 5db11bde, then 750 agents of afd7f621, in that order, and without scrapes. [The manual](../../docs/performance.md#3000-agents) has their times side by side.

```sh
zroute-lab plan --nodes 3000 --hosts HOSTS --lookup-rate 5000 --setup-seconds 80 --load-start-seconds 42 --load-seconds 25 --settle-seconds 20 --seed 621 --output plan.json \
    --phase steady:duration=9 --phase bulk-owner:duration=4,recovery=5 --phase bulk-spread:duration=4,recovery=20 --phase restart:nodes=100,duration=29,table=deleted \
    --phase kill:region=fra,nodes=80%,duration=9,recovery=28 --phase cut:region=iad,nodes=0,duration=99,recovery=45 --phase overload:peak=20000,duration=9,recovery=40
```

| 3,000 agents of afd7f621 | Limit, s | Half | 90% | Last | Thread | Hosts busy | The last 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 1.3 | 19.8 | 20.4 | 20.8 | 6 / 2 / 22 / 71 | 48% | No tail |
| Steady, each node's p99 | 0.14 | 0.162 | 0.224 | 1.2 | 3 / 1 / 3 / 93 | 30% | 46% stolen |
| 100,000 rows from one owner | 0.6 | 1.4 | 2.4 | 7.3 | 8 / 4 / 36 / 52 | 70% | Waiting for a core (77%), 30% stolen |
| 100,000 rows from all owners | 0.6 | 4.5 | 7.2 | 15.8 | 9 / 2 / 40 / 49 | 72% | Waiting for a core (66%), 31% stolen |
| 100 start without tables | 1.0 | 10.3 | 10.7 | 26.4 | 12 / 2 / 17 / 69 | 56% | 38% stolen |
| 192 of fra's 240 restart | 0.9 | 20.4 | 21.2 | 22.1 | 10 / 2 / 60 / 29 | 87% | Saturated hosts |
| Heal, inside | | 13.5 | 15.6 | 18.6 | 10 / 1 / 45 / 44 | 77% | 33% stolen |
| Heal, outside | | 6.5 | 7.3 | 9.7 | 7 / 1 / 29 / 62 | 68% | 33% stolen |
| 20,000 changes/s, each node's p99 | 0.14 | 12.4 | 19.1 | 27.4 | 11 / 2 / 55 / 33 | 83% | No slower hosts |

| Routes or tables that turned stale | afd7f621 | 5db11bde |
| --- | --- | --- |
| Both bulk writes, as the total less the other phases | 8,835 | 24,165 |
| The starts without tables; the restarts | 3,174; 11,821 | 975; 6,259 |
| The cut and its heal | 133 | 26,128 |
| The overload | 180,003 | 314,851 |

afd7f621 passed P1, P2, P6 and P8 at both sizes. 5db11bde had 27 differing digests at the end, so its final listings failed P1, and its lab reported one failure of "run completed". Its later phases also include the backlog of earlier ones.
Both reports say that the killed nodes and the cut region never became routable everywhere, although the digests of afd7f621 were equal. That is not traced. These hosts cannot show the 5 ms of P4.

**Worse than before:** the p99 of other changes during both bulk writes, from about 60 samples each; the stale routes during starts; and the cold start, by 2 s. One run cannot separate those from the hosts' noise.

### What stands in the way

- **CPU time.** An agent gets about 0.13 of a core. With four times as much, the heal, its fresh changes and the median node at 20,000/s meet their targets, and nothing is masked. That fleet also has a quarter of the members.
- **A heal** takes an agent inside 1.1 s of CPU time in its first 8 s. In run 4, merging had 18%, serving 15%, live changes 14% and requests 7%. Outside, nodes wait for several seconds on hosts that are two thirds busy,
  perhaps for the 6 s between link records.
- **A row of a bulk write** takes 1.5 to 2.5 µs on a quiet machine and 5 to 7 µs here. 38 agents need 19 core-seconds or more for 100,000 rows, so 1.2 s is out of reach without a third of that cost.
- **A start without a table** waits up to 10 s for the slowest member's answer, which keeps K13 narrow. A shorter wait needs a table that is fresh before the node's own rows are verified.
- **The cold start** waits for paced link records. It was not attempted.

The 10-minute cut has not run on this code.

## The cost on a quiet machine

56 agents on one machine of 32 cores, with [the manual's command](../../docs/performance.md#56-agents-on-one-machine), in three alternating runs of release builds. The changes were measured only together.

| | 5db11bde | 9991232f |
| --- | --- | --- |
| p99 at 2,000 changes/s, ms | 148.2, 148.5, 148.2 | 148.2, 148.2, 148.0 |
| At 20,000/s | 149.8, 149.8, 149.8 | 149.8, 150.0, 149.8 |
| CPU at 2,000/s, % of a core | 5.73, 6.23, 6.12 | 5.97, 6.32, 6.14 |
| At 20,000/s | 25.9, 26.4, 26.2 | 26.2, 27.1, 27.2 |
| Memory at 2,000/s, MiB | 84.7, 84.9, 84.2 | 85.4, 85.4, 85.4 |
| Bytes across regions for each change at 2,000/s | 915, 940, 934 | 937, 925, 933 |
| 100,000 rows from one owner, ms | 413, 374, 408 | 359, 401, 418 |
| Other changes meanwhile, p99 | 246, 186, 163 | 171, 186, 179 |
| 100,000 rows from all owners | 502, 527, 463 | 516, 511, 499 |
| Other changes meanwhile, p99 | 170, 157, 164 | 169, 185, 179 |

So all fixes of 0.5.0 so far cost about 3% of the CPU time at 20,000/s, 1 MiB, and 15 ms for other changes during a bulk write from all owners. With spare CPU time they gain nothing.
