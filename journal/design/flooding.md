# Flooding: topology, redundancy and flush

## Problem

A change must reach 99% of nodes within 1.25 times the direct delay, about 176 ms, on 2% of a core. A wake-up from idle
costs 70 to 100 µs on the test machine, so the budget is about 200 wake-ups and sends a second. Sending each change to
several peers at once meets the time and misses the CPU; batching at every hop does the reverse. Each alternative is a
value of `--tuning`.

## Method

`zroute-lab run --nodes 140 --rows 40000 --lookup-rate 0 --agent-argument=--tuning=...`, with data on tmpfs, on an otherwise
idle virtual machine with 32 AMD EPYC cores. The settings ran in turn, three times each, with 6 to 8 s for each phase, at
2,000 changes/s unless stated. Three values are the three runs. The floor is 140.5 ms, and every run passed the lab's checks.

- **Four regions** (`--regions iad,fra,nrt,gru`) makes regions large: 8 of the nodes are hubs.
- **35 regions** makes about half the nodes hubs, so its mean CPU is far above a large fleet's.

CPU is percent of one core without the emulator thread, which makes the send calls between regions. Bytes are across
regions, for each change.

## Topology

Four regions, commit `93c9bdd`, in which the tree had one interval of 10 ms:

| `topology` | p99 ms | Mean CPU | Busiest | Emulator | kB | p99 ms and mean CPU at 200/s |
| --- | --- | --- | --- | --- | --- | --- |
| `tree` (default) | 156.2, 156.2, 156.0 | 2.67, 2.56, 2.55 | 12 | 0.7 | 0.7 | 154; 1.1 |
| `regional` | 158.0, 156.9, 157.1 | 6.10, 5.90, 6.01 | 16 | 2.1 | 0.7 | 156; 3.1 |
| `uniform` | 152.0, 151.5, 152.0 | 10.10, 10.03, 10.11 | 22 | 5.2 | 109 | 151; 4.5 |

Simulated, with `zroute-sim scale --nodes 600 --start-seconds 2 --tuning topology=...`, 35 regions, one seed, floor 141.6 ms:

| `topology` | p99 ms | Packets/s, mean node | Busiest | kB |
| --- | --- | --- | --- | --- |
| `tree` | 153.2 | 860 | 9,038 | 10.0 |
| `regional` | 156.8 | 2,588 | 13,173 | 9.7 |
| `uniform` | Stopped after 28 minutes, still in its cold start, which had sent 41 GB across regions. The tree's whole run sent 0.3 GB | | | |

The comparison was meant for 3,000 simulated nodes. On a shared host none of the three finished its cold start in 7 minutes
of CPU time, nor did the tree at 1,000 nodes; a third of that time went to rebuilding the link graph and its segments.

The tree was chosen: it takes 43% of the CPU of regional flooding, and is no slower because it batches once instead of at
every hop. A wrong guess: uniform gossip was expected to be slower. At this size it is 4 ms faster, as 140 nodes with a
dozen links each are two or three hops apart and it never waits for the tree's 10 ms batch. Its bytes rule it out: they
grow with the number of nodes, and are already seven times the target.

## Redundancy

35 regions, commit `6de02f8`. Every setting sends over both hubs of a region and repairs by NACK. `always` also repeats each
datagram, and `adaptive` does so while the receiver measures over 2.5% loss.

| Loss | `redundancy` | p99 ms | Maximum ms | Mean CPU | kB |
| --- | --- | --- | --- | --- | --- |
| 0% | `adaptive` (default) | 153.2, 153.2, 153.5 | 159, 159, 159 | 3.8, 3.5, 3.8 | 9.6 |
| | `never` | 153.5, 153.2, 153.5 | 159, 159, 165 | 3.5, 3.3, 3.7 | 9.6 |
| | `always` | 153.5, 153.5, 153.2 | 159, 159, 164 | 4.2, 3.9, 4.0 | 18.8 |
| 1% | `adaptive` | 153.8, 154.0, 153.9 | 606, 559, 522 | 3.9, 3.5, 3.9 | 9.8 |
| | `never` | 153.8, 154.0, 154.0 | 549, 499, 604 | 3.5, 3.5, 3.7 | 9.8 |
| | `always` | 153.8, 153.8, 153.8 | 158, 221, 225 | 4.1, 3.9, 4.0 | 18.9 |
| 5% | `adaptive` | 154.5, 154.2, 155.0 | 834, 554, 688 | 4.1, 4.0, 4.2 | 18.3 |
| | `never` | 289, 311, 303 | 1,070, 788, 1,053 | 3.7, 3.5, 3.9 | 10.4 |
| | `always` | 153.8, 153.5, 153.8 | 404, 377, 569 | 4.1, 3.8, 3.9 | 19.0 |

At 1% loss the two links of a region pair hide nearly every loss, so copies improve only the maximum. At 5%, repair alone
misses the target of twice the floor, 281 ms. `adaptive` was chosen because it alone meets both that target and the 15 kB
without loss. At 5% loss it exceeds the 15 kB. Without loss `adaptive` and `never` do the same work, so their difference in
CPU, about 0.2, shows the noise of these runs.

### Regions of one server

70 nodes in 35 regions missed the target at 1% loss. There, 99% of the nodes means all, and 19 regions have one server. Two such
regions have one link, so a change from one of them needed a repair somewhere with a probability of 1 - 0.99^18, or 17%. Now
`adaptive` always repeats the datagrams of a pair's only link. The reference fleet has no such pair. Three alternating runs on a
quiet 32-core machine, with a floor of 147.2 ms:

| | p99 ms at 1% loss | Maximum ms | kB without loss |
| --- | --- | --- | --- |
| Before, `093de2d` | 260, 257, 252 | 564, 613, 691 | 9.2 |
| After, `b7c7a2b` | 153, 153, 153 | 505, 388, 523 | 9.5 |

## Flush

`adaptive` sends one interval after the previous batch, and so at once on an idle link. `fixed` waits one interval from the
first item. The tree's interval is `tree_flush_us`, and grows up to `max_tree_flush_us` (24 ms in all runs) for items that are
still on their way to farther regions. Four regions, commit `6de02f8`:

| Setting | p99 ms | Mean CPU | p50 and p99 ms at 50/s | Mean CPU at 50/s |
| --- | --- | --- | --- | --- |
| `flush=adaptive`, `tree_flush_us=12000` (default) | 158.0, 157.5, 157.8 | 2.14, 2.02, 2.05 | 95; 154 | 0.52, 0.49, 0.51 |
| `flush=fixed` | 164.0, 164.0, 164.0 | 2.17, 2.09, 2.13 | 103; 162 | 0.49, 0.46, 0.48 |
| `tree_flush_us=5000` | 151.5, 151.3, 151.5 | 2.51, 2.61, 2.40 | 89; 147 | 0.53, 0.58, 0.52 |
| `tree_flush_us=20000` | 165.5, 165.5, 165.5 | 2.08, 2.14, 1.93 | 101; 162 | 0.53, 0.54, 0.46 |

35 regions:

| `cross_flush_us` | p99 ms | Mean CPU | Busiest | kB |
| --- | --- | --- | --- | --- |
| 2500 | 153.0, 153.0, 152.9 | 3.72, 3.83, 3.64 | 14.4, 15.1, 14.4 | 10.1 |
| 5000 (default) | 153.2, 153.2, 153.5 | 3.78, 3.50, 3.76 | 14.9, 13.6, 15.0 | 9.6 |
| 10000 | 155.3, 155.2, 155.0 | 3.19, 3.34, 3.52 | 11.6, 12.4, 13.6 | 8.9 |

- `fixed` costs 6 to 8 ms. It saves no CPU under load and 6% at a low rate.
- A tree interval of 5 ms gains 6 ms for a fifth more CPU, the figure that has no margin. 20 ms saves nothing measurable,
  probably because most batches already wait for close to `max_tree_flush_us`.
- With one interval of 10 ms (the table under Topology), the same load took 2.6% at 156 ms. The present 2.1% at 158 ms also
  includes the other changes between the two commits.
- A cross interval of 10 ms saves a hub about 14% of its CPU and 7% of the bytes, for 2 ms. Hubs are 70 of 3,000 nodes, so
  5 ms stays. 10 ms suits a fleet of many small regions.

## Both hubs of a region fail

The independent check paused four of a region's seven nodes, and a change from a survivor took 2.13 s (V10). The table has simulated
times until every running node has a change that is committed as the lowest ranks of its region of nine are paused.

| Paused ranks | 5 regions at f5e51b2, 10 seeds | 5 regions at b302083, 10 seeds | 35 regions at b302083, 4 seeds, with a change into the region too |
| --- | --- | --- | --- |
| 2 | 2.1 to 2.7 s | 2.1 to 2.6 s | 2.1 to 2.7 s |
| 3 | 2.0 to 2.4 s | 2.4 to 2.8 s | 2.4 to 2.7 s |
| 4 | 2.2 to 2.9 s | 2.3 to 2.7 s | 2.3 to 2.7 s |
| 6 | 2.8 to 3.4 s | 2.8 to 3.2 s | 3.3 to 3.9 s |

From the code, that is up to 1.5 s of silence, two round trips for a new link, and one and a half for the offer and the fetch. The
0.4 s that three paused ranks have lost since f5e51b2 were not traced. None of these options was built:

| Option | Verdict |
| --- | --- |
| The other regions dial replacements after 1 s of silence | Each sees only its own link, which 20% loss silences for that long every few seconds |
| A node becomes a hub once no uplink has been on time for 250 ms | It needs a replay of the region's items on the new links too, and covers only the third rank. More hubs add to an overload |
| A third hub | Half as much traffic again between regions, and three failures have the same effect |

So it is a limit in guarantees.md, and a test holds it to 4 s.

## Tests of the uniform topology

The first run of the simulator's random seeds with `topology=uniform` failed in 2 of 600, and in 23 of the next 3,000. Those that were replayed all had 10 Mbit/s for each region.
With 28 nodes, each link record was sent about 490 times. The queues changed the RTTs in the records, which caused more records, and the start took 11 to 15 s.

| Change | Replayed seeds that still failed |
| --- | --- |
| Notices follow the tree | 2 of 9 |
| A node also dials its random neighbors only once it is ready | 4 of 16 |

Bulk items then moved to the tree too, since one of the four was a late write of 100 kB. The largest of the others has 68 nodes, and was not traced beyond its full links.
So `--uniform` raises that limit to 100 Mbit/s, and then 3,000 seeds passed. The regional topology and the other flush and redundancy policies are in `experiments/tuning-modes`.
