# Late nodes

## Problem

A node that was short of CPU time looked like a failed one, and all that follows a failure takes more CPU time. Among 3,000 agents,
a heal moved 1,329 MB into a region for 14 MB of rows (K1070). 120 agents on one core never recovered from an outage (K1015).
The aim: a catch-up costs at most twice the missed changes, and a shortage of CPU time adds no links or streams.

All runs are single ones on a shared machine of 8 cores, with a load average of 20 to 130. Real agents had reserved cores.

## Which bytes enter the region

Simulated, before the change: `heal --nodes 200 --rows 2000 --rate 500 --seconds 8 --rank-order --seed 1 --emulated-nodes 3000 --emulated-core-share 0.05`.

| Kind | MB of 7.85 | Cause |
| --- | --- | --- |
| Link records, anti-entropy and link maps | 3.92 | New links. The fleet issued 1,661 records where about 110 suffice |
| Hellos and heartbeats | 2.48 | The same links |
| Fetch replies | 0.74 | 11 copies of each row |
| Transactions, those of standby links included | 0.53 | |

**The first guess was standby streams, and it was wrong.** Most bytes follow new links, of two origins. A link whose hellos were 1.5 s late was replaced, and
its ends became hubs. And a fetch that a busy neighbor had not answered for 3 s counted as a slow path, so the node dialed the owner and fetched its own copy.
Streams grow with the rate of changes, so their share is larger at 2,000 a second.

## Options

| Option | Result |
| --- | --- |
| **A link's timeouts grow with the lateness that either end has reported** | Chosen. Two hubs that stall for 1.7 s five times: 177 dials and 231 records before, none now (simulated) |
| No bypass of a link with a late end | Undone: one stall of 120 ms in 3 s then disabled it for good (K1290) |
| **A bypass waits eight tolerances longer** | Chosen. Measured only together with the others |
| **A socket with an old backlog answers one connection attempt in each round** | Chosen, see [K1015](../bugs/membership/k1015-handshakes-prevent-recovery.md) |
| **The baseline includes the region's own nodes below the hubs** | Chosen. With the ten upper nodes of 30 stalled: 7 and 11 standby subscriptions, 20 and 20 without this alone, 27 and 21 before (simulated). Hubs stay out of the median, so starved hubs are still bypassed |
| **A tolerance of 500 ms during a catch-up** | Chosen. All uplinks get the same large messages at once, so their first stall precedes any report. Measured only together with the others |
| **A late node paces its dials** | Chosen. 30 starved hosts in an outage of 12 s: 2,622 dials before, 836 now (simulated) |
| **A child repeats refused fetches at 1,000 a second** | Chosen on paper: eight children that ask for 2,700 owners every 700 ms take 5% of a core. No simulated fleet has enough owners to show it |
| A duty cycle for sync: while a node, its parent or the baseline is late, each step with a fetch, merge or reply is followed by a pause of three times its length | Lost, see below |
| Only the children of hubs may leave late uplinks for a standby link | On paper: a leaf under three starved uplinks would wait without a limit. The baseline does the same only while that lateness is common |
| A node waits 5 s to become a hub while a standby link supplies it | On paper: standby links carry no heartbeats, so dead hubs would have to be told from late ones anyway |
| A fixed low rate of dials | On paper: the search for a last path needs 40 a second, and a healthy host can afford them |

### The duty cycle

On a shared core, a hub needs more than an equal share, and gets it only while the others sleep. So pauses should have cost no throughput.
They did: each level waits for the one above, and the one node with work slept while the core was idle.

| | With it | Without it |
| --- | --- | --- |
| 24 real agents on one core, 100,000 rows: the heal; a fresh change | Over 65 s; 0.9 s | 30 s; 0.7 s |
| Simulated, 52 of 76 nodes at 5% of a core: the heal; fresh p99 on the same side | 23 s; 714 ms | 12 s; 844 ms, with none of the other changes |

The real runs had the other changes of that time, and a script that read `/metrics` every 6 s. Each such read scans the rows of all unroutable owners.

## Results

| Real agents | Before | After |
| --- | --- | --- |
| `heal_of_busy_region_multiplies_inbound_bytes.py`: MB into the region, with the fresh changes | 65.8 | 9.7 |
| The slowest fresh change; the heal | 7.8 s; 61 s | 2.1 s; 67 s |
| Standby subscriptions; changes of the parent; link records | 170; 237; 1,036 | 24; 102; 283 |
| 120 agents on one core, after an outage of 12 s | The median one knows 1 live member after 27 s | It has all rows after 30 to 45 s. All were healthy in one run of five |

With the bounded bypass, the heal took 47 s, 8.8 MB and 1.3 copies, and a fresh change 2.1 s. Two runs beside the script with 120 agents did not end within 170 and 230 s, the first with the duty cycle. They were not traced.

On other hosts than before, and together with the other changes of that day, 3,000 agents healed a cut of 2 minutes in 16 s, with 28.5 MB for 4.9 MB of rows and no stale table.
Fresh changes had a p99 of 1.9 s on the same side. The other regions needed 8.8 s at 61% of their hosts' time; what they wait for is not known.

Simulated: `heal --nodes 48 --region-nodes 24 --other-regions 8 --rows 2000 --rate 200 --seconds 4 --rank-order --emulated-nodes 3000 --emulated-core-share 0.04`, seeds 0 to 2.

| | Before | After |
| --- | --- | --- |
| Copies of a missed row | 4.0, 1.6, 4.5 | 1.7, 1.1, 2.0 |
| Link records | 255, 174, 408 | 103, 94, 117 |
| Standby subscriptions | 9, 16, 19 | 10, 9, 8; 28, 26, 30 in the last build |
| The heal, s | 7.0, 7.3, 6.6 | 7.9, 7.1, 7.1 |
| Fresh p99 on the same side, s | 0.8, 0.8, 1.0 | 2.0, 0.8, 0.9 |

## Costs

- A parent that fails during a catch-up is left after about 620 ms instead of 170 ms.
- A neighbor that has just reported lateness and then fails is left after 850 ms instead of 700 ms, or up to 1.5 s by a node that is late itself. The first version waited 1.5 s everywhere, which is longer than the replay.
  It is replaced after up to 3 s instead of 1.5 s. Deaths follow heartbeats, and take as long as before.
- A model that tested the first version found that a stall of 0.6 s doubles the time of the next failover, and that killing all hubs after a stall masks healthy owners. That was not repeated with the 850 ms.
- A starved node finds a last path later, since it dials about once a second.
- Where only the hubs lack CPU time, the surplus links had spread their work. In the simulator such a heal takes up to 13% longer.

## What remains

A shortage still adds streams. Late hubs are bypassed on purpose, which costs one stream for the region and one for each hub, and the first stall of a parent cannot be told from a pause.
The second hub can still fetch its own copy.
