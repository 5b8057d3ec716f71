# Performance of release 0.1.0

The reference load on 3,000 real agents, and a comparison with etcd. Other figures are in
[fault-figures.md](fault-figures-0.1.0.md) (faults, bulk changes and headroom on smaller fleets),
[route-table.md](../../docs/route-table.md) and [proxies.md](../../docs/proxies.md) (lookups), and [simulator.md](../../testing/zroute-sim/README.md).

## Method

[The lab](../../testing/zroute-lab/README.md) defines each figure. It ran 3,000 agents in 35 regions with 400,000 rows, 2,000 changes/s and 50,000
lookups/s on every node, and checked every answer and the final tables.

| | |
| --- | --- |
| Hosts | 176 virtual machines with 8 AMD EPYC cores and 32 GiB, grouped by the `zone` column of `data/regions.csv`. Each has up to 18 agents. Their speeds differ, and the hypervisor stole 25 to 45% of the worst one's time |
| Network | MTU 1500, through tunnels that use the hosts' cores and carry about 700 Mbit/s each. Delays between regions are emulated |
| Real delay | 1.3 ms one way between hosts (median). It is subtracted between regions and adds to each hop within one |
| Clocks | Corrected to within 2.4 ms per host; the residual p99 is 0.9 ms |
| Sample | Propagation is over one change in 23: about 90 a second |
| Runs | One, of commit `14277cd`. [Other runs](#other-runs) has the worse results of earlier commits |

```sh
zroute-lab plan --nodes 3000 --hosts HOSTS --seed 2 --setup-seconds 48 --settle-seconds 5 --output plan.json \
    --phase idle:duration=4 --phase steady:duration=14 --phase steady:duration=12,loss=1 --phase steady:duration=6,loss=5 \
    --phase malformed:duration=2 --phase restart:duration=3 --phase kill:nodes=1%,duration=9,recovery=7 \
    --phase bulk-owner:duration=3,recovery=1 --phase bulk-spread:duration=3,recovery=2 --phase cut:duration=18,recovery=12
# Each host runs `share --lookup-nice=-10`.
```

Misses are in bold.

![Propagation, lookup latency and cost in each phase](fleet-3000-0.1.0.svg)

## Propagation

Times are in ms, from the commit until 99% of nodes route by a change. The floor is 140.5 to 141.7 ms.

| Condition | Target | p99 | Times the floor | Maximum to any node | Worst region's p99 |
| --- | --- | --- | --- | --- | --- |
| No loss | 1.25 | 167.4 | 1.19 | 234 | 189 |
| 1% loss | 1.25 | 169.4 | 1.21 | 331 | 188 |
| 5% loss | 2 | 165.4 | 1.18 | 372 | 179 |
| 1% of the servers die | 2 | 162.6 | 1.15 | 219 | 181 |
| Those 30 restart | | 165.5 | 1.17 | 213 | 182 |
| During 100,000 rows from one owner | 1.5 | 286 | **2.0** | 498 | 458 |
| During 100,000 rows from all owners | 1.5 | 505 | **3.6** | 1,822 | 844 |

The last two are limited by the hosts, whose agents all apply the change at once. With more cores for each agent, other changes
are [hardly delayed](fault-figures-0.1.0.md#bulk-changes).

## Cost

| | Target | Measured |
| --- | --- | --- |
| Mean CPU per node, percent of a core | 2 | **2.53**, and 0.29 in the emulator's thread. Idle: 0.30 |
| Busiest node, a hub | | 19.0 |
| Mean resident memory, MiB | 64 | 62.6 |
| Largest, MiB | | 72; during bulk changes, with 100,000 more rows, 103 |
| Cross-region kB per change | 15 | 10.3. At 5% loss, where datagrams are sent twice: **19.4** |

The profile is flat: CPU goes to wake-ups and cache misses. [journal/measurements/roofline.md](roofline.md) has the estimate
and the attempts. Of the memory, 38 MiB is the table and 12 MiB is program text that agents on one host share.

## Events

| Event, in seconds | Target | Measured |
| --- | --- | --- |
| Cold start of the fleet, with empty disks | 30 | 9.4 |
| Restart of one node | 2 | 1.19 |
| Restart of 30 nodes at once, median and maximum | | 2.7 and 2.9 |
| 30 dead servers unroutable everywhere | 7 | 6.77 |
| 100,000 rows from one owner, to 99% of nodes and to all | 2 | 1.62 and 2.15; 2.75 to 99% from the request's scheduled time |
| That owner's next stop | | 0.16 |
| 100,000 rows from all owners, to 99% of nodes and to all | 2 | 1.67 and 2.02 |

| An 18 s cut of 300 nodes, at 100 Mbit/s per region | Target | Measured |
| --- | --- | --- |
| The other side is unroutable everywhere | 7 s | 6.7 s |
| Every change is everywhere after the heal | 10 s | 3.2 s. Every server is routable again after 5.4 s |
| Fresh changes' p99 in the 12 s after the heal | 1.5 times the floor | 167 ms to the owner's side; **1.7 s** to all, with the time to reconnect |
| Bytes into the region, with 4 s of fresh changes and hellos | About the differing rows | **4.5 MB** for 1.05 MB |
| Bytes out of it | The same | **5.5 MB** for 2.6 MB, which is counted once for each other region |
| Route flaps | 0 | 0 |

A 10-minute cut has been run on this commit only [at 56 nodes](fault-figures-0.1.0.md#a-cut).

## Promises in this run

P1 to P3 and P5 to P8 held, every answer matched a write, and no route flapped.

**The lab's check of P4 failed**, in the idle phase too. These hosts stop any code for milliseconds, so the run compares
lookups with [a control](../../testing/zroute-lab/README.md#slow-lookups-and-their-control) in the same threads:

| Of 14.4 billion lookups | |
| --- | --- |
| Ended over 5 ms after their scheduled time | 0.24% in all, 0.24% when idle, and 0.88% and 0.45% in the two bulk changes |
| Stalled: the call itself took over 5 ms | 641. The control predicts 631 |
| The same in the two bulk changes | 34. The control predicts 37 |
| Stalled calls that blocked, had a page fault or repeated a read | 0 |

So the run shows no stall that zroute caused. It cannot show a bound of 5 ms, which needs hosts with dedicated cores.

## Other runs

| Commit and hosts | Result |
| --- | --- |
| `81bd768`, before the relay tree; 150 hosts with up to 21 agents | The bulk changes took **2.6 and 3.0 s**, and **10.3 s** to the last node, which failed P3. One region's hosts had a slow link, and several others were short of CPU. [journal/design/bulk.md](../design/bulk.md) has the analysis |
| `66e1a6f`; the only 10-minute cut at 3,000 nodes | The heal took **13.4 s**, with **282 flaps** that began with one healthy server. [journal/design/heal.md](../design/heal.md) and [journal/design/suspicion.md](../design/suspicion.md) have the changes since; the flap was never reproduced |

## 140 agents

One run of `f7bb554` with the same load per node, on 23 such hosts with up to 8 agents each. Half of these agents are hubs.
The floor is 146.2 ms.

| | Measured |
| --- | --- |
| Propagation p99 at 0% and 1% loss | 154.5 and 156.8 ms |
| 100,000 rows from one owner, and from all | 1.75 and 0.42 s; other changes' p99 157 and 164 ms |
| Mean CPU and memory | **5.9%**, 59 MiB |
| Lookups over 5 ms after their scheduled time | **0.13%** of 420 million; 0.07% in the idle control. **7** calls took over 5 ms themselves, and none blocked |
| Other checks | P1 to P3, P6 and P8 held, and no route flapped |

## Beside etcd

70 nodes in 35 regions with 400,000 rows, on one otherwise idle 32-core virtual machine. zroute `93c9bdd` and Debian's
etcd 3.4.23 ran alternately, three times each, under one black-box harness that watches every node. This p99 is over
(change, node) pairs, from the scheduled submission, and its floor is 139 ms.
[journal/measurements/peer-comparison.md](peer-comparison.md) has the full method.

| Changes/s, loss | zroute p99, ms | etcd p99, ms | zroute, cores in all | etcd, cores in all |
| --- | --- | --- | --- | --- |
| 200, 0% | 141, 141, 141 | 243, 243, 243 | 3.0, 3.4, 3.3 | 4.5, 4.4, 4.4 |
| 2,000, 0% | **343**, 143, 143 | 4,056, 5,429, 5,692 | **10.9**, 10.5, 10.2 | 21.5, 21.6, 21.5 |
| 2,000, 1% | 143, 143, 143 | 1,077, 1,157, 1,069 | **10.8**, 10.6, 10.3 | 21.2, 21.3, 21.1 |

The target at 2,000/s is under 175 ms on half of etcd's CPU. The first run missed it; its local writes stalled. The machine
partly limited etcd at that rate. zroute used 60 MiB per node, and etcd 74 MiB plus 1 GiB on its three servers.
