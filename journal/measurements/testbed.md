# Runs on the testbed

3,000 agents on 80 hosts of 8 cores, with `--short-rows`. [figures-0.2.0.md](figures-0.2.0.md) has the method and all
of run 4, which is described below. Each column is one run on other virtual machines, so a difference between columns can be the hosts'.

| | 8c60425 | 1: 815ca39 | 2: f101851 with the restart change below | 3: 78627a4 |
| --- | --- | --- | --- | --- |
| New in it | | Standby links | Heartbeats, congestion control | Compressed batches, bulk class above 16 changes, loss as a signal |
| Steal on the worst host | 12 to 62% | 14 to 47% | 23 to 56% | 14 to 37% |
| Steady p99, ms | 166 | 172 | 254; one region had 1,734 | 167 |
| Mean CPU, %; idle | 2.45 | 3.07; 1.08 | 3.33; 0.74 | 2.86; 0.72 |
| Mean memory, MiB | 63 | 69 | 71 | 70.5 |
| Cross-region kB per change | 10.2 | 10.1 | 10.9 | 10.9 |
| 90% of a region paused, p99, ms | 2,598 | 188 | | 201 |
| 80% of a region killed, p99, ms | 2,212 | 173 | 322 | 164 |
| Those 192 ready, median, s | 14.0 | 10.4 | 13.6 | 10.2 |
| 10% killed, p99, ms; kB per change | | 168; 17 | | 180; 41 |
| 100,000 rows from one owner, s; others' p99, ms | 2.95; 386 | 3.1; 439 | | 3.1; 2,071 |
| 100,000 rows from all, s; others' p99, ms | 3.24; 908 | 6.7 | | 4.6; 2,410 |
| 5,000/s and 10,000/s, p99, ms | | | 2,723 and 6,191 | 167 and 194 |
| 20,000/s for 10 s, p99 and stops' p99, s | 21.8 | | 26.0 and 23.2 | |
| Flaps and stale tables | Under overload | 0 | 2,011 lookups passed over a running instance; 18 stale | 0 |

## Open after run 3

- **Other changes during a bulk change are slower than in the release**, since run 1. The likely cause is the congestion control: a
  node that is busy with a bulk change reports a queue, its parent sheds ordinary changes, and their fetch waits behind the bulk. Each
  report lowers the rate from what was received, even where live changes are not the load, and the rate needs 2 s to triple. No
  counter confirms that yet.
- 100,000 rows from all owners, steady CPU and memory are worse than in the release. [bulk.md](../design/bulk.md) and
  [steady-cost.md](steady-cost.md) have what is known.
- Without the standby links' fixed cap, a failure costs up to four times the steady bytes across regions.
- Run 2 had one very slow host, and the restarted nodes were still catching up when its load rose. Its failed lookups and stale
  tables were not traced. Run 3 did not reach overload, so overload is not measured on the current code.

## Mass restart

In run 2 the 192 nodes had checked their name after a median of 0.6 s, opened their epoch after 6.0 s, and caught up after 12.3 s.
Both waits spread over 8 s or more, so neither is one timeout. They shared hosts on which every agent restarted, at up to 93% busy and
with 38,000 socket drops. The simulator, without CPU cost, routes such a restart in 2.2 s at 1,000 nodes.

Tried in run 2 and removed: a node took its link map as whole once a majority of its stored members ran, and after a downtime of 5 s it
did not wait for owners that were themselves starting. It showed no gain, and two fixed seeds published a table without a healthy owner.
Not tried: the check of the disk asks two hubs of every region for each node, about 13,000 routed queries for this restart, and repeats
the open ones every 600 ms. A region could share one query, as it does for heads.
[mass-restart.md](../design/mass-restart.md) has what was done instead.

## Run 4: cc12afe, beside the release on the same hosts

The release ran first, idle and steady only. Steal on the worst host was 3 to 17%, the lowest of all runs, so only the first three
columns compare fairly.

| | 8c60425 | cc12afe | Difference | Run 3 |
| --- | --- | --- | --- | --- |
| Steady p99, ms | 155.7 | 157.1 | +1% | 167 |
| Mean CPU, %; idle | 2.10; 0.36 | 2.49; 0.47 | **+19%** | 2.86; 0.72 |
| Mean memory, MiB | 62.6 | 62.9 | 0 | 70.5 |
| Cross-region kB per change | 10.2 | 9.4 | -8% | 10.9 |
| Cold start, s | 17.8 | 9.6 | | 10.3 |
| 100,000 rows from one owner, s; others' p99, ms | | 2.2; 479 | | 3.1; 2,071 |
| 100,000 rows from all, s; others' p99, ms | | 2.8; 472 | | 4.6; 2,410 |
| 192 restart, median, s | | 7.6 | | 10.2 |
| 20,000/s for 10 s: p99, and the slowest stop to 99% of nodes, s | | 2.06 and 2.01 | | |

**A wrong guess:** that 2.49% equals the release's recorded 2.45%. The same release took 2.10% on these hosts. On 900 agents, again on
the same hosts, the two took 2.32% and 2.67%. Their protocol threads were scheduled about equally often, so the excess is work in each
wake-up. A profile of all 900 has no large item: `decode_record` and `send_heartbeats` lead with 2.4% of the samples each, after the kernel's
47% and the inlined event loop. The release's profile overlapped the final listings, so the two could not be subtracted.

900 agents at the earlier `0e7039a` still collapsed at 20,000/s, with a p99 of 27 s and stops at 25 s. The window inside
a region, the rule of two intervals and longer batches toward near regions came in between. Which of them ended the collapse, or whether the
hosts did, is not known.

## Run 5: e44835c, on overloaded hosts

Seed 308, with run 4's plan. The hypervisor stole 52 to 70% of the worst host's time, and the real delay between hosts reached 84 ms. The
release was to run beside it, but this commit's lab cannot read table layout 1: a comparison needs each commit's own lab.

| | Run 4 | Run 5 |
| --- | --- | --- |
| Cold start, s | 9.6 | 17.3 |
| Steady p99, ms | 157 | **438**, with a median of 217 |
| Mean CPU, %; idle; the busiest node | 2.49; 0.47; 15.8 | 2.27; 0.61; 14.2 |
| Mean memory, MiB; cross-region kB per change | 62.9; 9.4 | 62.1; 9.3 |
| p99 during the three pauses, ms | 162 to 193 | 346 to 428 |
| p99 with 10% of the fleet, and 80% of a region killed, ms | 191, 161 | **672**, 408 |
| Those unroutable, s | 7.04, 7.00 | 7.07, **9.03** |
| Those ready again, median, s | 3.1, 7.6 | 5.5, 7.5 |
| 100,000 rows from one owner and from all, s | 2.2, 2.8 | **6.9, 9.1** |
| p99 at 10,000/s and at 20,000/s, s | 0.165, 2.06 | **3.2, 26.9** |
| Stops at 20,000/s, p99, s; flaps; stale routes | 1.26; 0; 0 | **27.7**; 0; **3** |

P1, P2 and P6 to P8 held. P3, P4 and "no stale tables" failed. In both bulk changes the worst region was `sin`, which suggests one slow host.

### The hosts or the code

The two commits then ran alternately on the same 12 hosts: 450 agents in eight regions, seeds 311 to 313, each with its own lab.

| p99, ms | cc12afe | e44835c |
| --- | --- | --- |
| Steal on the worst host in the steady phase, % | 22, 4, 3 | 52, 11, 2 |
| Steady | 162, 158, 159 | 210, 159, 158 |
| 100,000 rows from one owner | 2,010, 1,550, 1,596 | 2,005, 1,639, 1,429 |
| From all owners | 1,952, 1,847, 2,005 | 1,479, 1,805, 1,579 |
| 10,000/s for 5 s | 933, 163, 165 | 229, 304, 166 |
| 20,000/s for 6 s | 3,488, 1,657, 625 | 912, 2,958, 509 |
| Mean steady CPU, % | 2.81, 2.71, 3.05 | 2.58, 2.65, 2.81 |

No regression shows at this size, and the runs of one commit differ more than the commits do. The change from all owners and steady CPU time
were better in each pair, by 2 to 24% and 2 to 8%.

One run of 1fbd7b2 on 12 other hosts, with seed 315, added faults. Steal was 3 to 23%. It had no flap, no stale table and no wrong answer.

| | p99, ms | Other |
| --- | --- | --- |
| Steady | 158 | 2.65% of a core |
| 90% of a region paused; 80% of one killed | 289; 239 | Unroutable in 6.9 s; the 63 ready again in 2.3 s |
| A cut of 29 agents | 159 | Healed in 2.5 s |
| 100,000 rows from one owner; from all | **2,078**; 1,808 | |
| 20,000/s for 6 s; its stops | **6,389; 4,114** | The worst of these seven runs. One host's lookup threads were 73 ms late, at 3% steal |

Whether that host or the longer backlog of stops since a02bf9c caused the last row is not known.

## What limits a bulk change

450 agents in four regions on 12 hosts, at `96ad3df`, with every agent's counters read between the phases:

| For each agent | One owner | All owners |
| --- | --- | --- |
| Time to 99% of nodes, s | 2.9 | 3.0 |
| Message bytes received, MB | 2.00 | 2.14 |
| Rows fetched by sync; items requested after an offer | 0; 0 | 13; 0.2 |

**A wrong guess:** that fetches deliver the rows twice. Each row arrives once, in 20 bytes. One host took in 40 to 55 MB/s with 30% of its CPU idle,
so its 76 MB need 1.4 to 1.9 s. The lab's rows hold about 13 random bytes, which puts the floor at 0.9 to 1.2 s. The next step is therefore
the encoding, by columns, and not the apply.

## Hosts with one core

The mission's setup has three agents on a machine, each with 50,000 lookups/s. On machines of one core the lookups took a quarter to a third of
it, and the slowest host was 96 to 100% busy with up to 19% steal.

| 45 agents on 15 such hosts; each row on the same hosts | First | Second |
| --- | --- | --- |
| Steady p99, ms: 8c60425, and `c4e0936` | 283 | **13,605** |
| Steady p99, ms: `c4e0936`, and the same without congestion reports | 2,419 | 202 |
| 100,000 rows from one owner and from all, s: 8c60425, and `cc12afe` | 6.1 and 6.2 | 7.6 and 8.2 |

The second row had only 18 reports, each from one stall of 52 to 78 ms. [congestion-control.md](../design/congestion-control.md) has the fix. After it, 90 agents on 30
hosts had a steady p99 of 290 ms. But a bulk change took 52 s to reach one region, which was still 23 s behind during the following cut,
and one table turned stale. That was not traced. A run on 1,000 machines needs two cores each to measure anything but its hosts.
