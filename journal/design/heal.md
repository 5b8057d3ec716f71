# Heals and large restarts

## Problem

| Measured on real agents | Target | Result |
| --- | --- | --- |
| 3,000 nodes, 10-minute cut of 300: every change everywhere | 10 s | 13.4 s |
| Bytes into the region, for 10.6 MB of differing rows | About the rows | 50 MB |
| Healthy servers unrouted | 0 | 1 |
| 3,000 nodes: restart of 30 at once | 0.8 s, as for one | 4 to 10 s |
| 16 nodes, 4 million rows: restart of one | 10 times 0.8 s | 13 to 15 s |
| Other changes' p99 meanwhile | 188 ms | 298 ms |

The lab counts only total bytes, so `zroute-sim heal` was written to count them by kind of message. All runs below are
single runs on a 32-core virtual machine that other work kept 65 to 99% busy. That does not affect simulated figures.

## The heal

Simulated: `heal --nodes 600 --rows 175000 --rate 1000 --seconds 10`. Bytes are payload, in MB.

| Version | Into the region | Of that: rows, link map comparison, records | Copies of a row | Out of it | Records within regions | Heal of the region, of the others |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 14.7 | 9.7, 1.5, 1.6 | 2.49 | 30.0 | 252 | 3.6 s, 3.4 s |
| 1. No surplus links | 7.1 | 5.6, 0.14, 0.12 | 1.43 | 16.0 | 39 | 4.1 s, 2.3 s |
| 2. A hub waits for the other hub's fetch | 5.5 | 3.9, 0.14, 0.12 | 1.01 | 15.7 | 39 | 4.0 s, 2.2 s |

1. A heal needs 68 new links and formed 490, which closed again after 2.7 s. Each dial that had failed during the cut
   counted as a failed candidate, so every hub dialed all eight lowest ranks of the other side. Besides, every pending
   probe of a dead member completed. Now a member's return drops its dial, and hubs probe less often when there are many
   of them. The two were measured together. Link records fell from 1,240 to 126.
2. The second hub asked the first, was told `InProgress`, and 700 ms later used its own link. It could not simply keep
   waiting: the first hub's next hop for half of the regions is the second. The new reply `Incoming` says that the sender
   waits for nobody in its region, so following it forms no cycle.

The first change made the cut region 0.5 s slower in this run and 1.0 s faster at 1,500 nodes. The surplus links had
fetched in parallel, which may explain the former.

With 1,500 nodes and 15,000 rows, before and after these two and the two changes to restarts below: 5.3 and 1.2 MB in,
15.4 and 2.2 MB out, 669 and 93 MB of records within regions, and a heal in 3.6 and 2.8 s.

With all changes, `heal --nodes 3000 --rows 6000 --rate 100 --seconds 5 --restarts 30` heals in 2.1 s with 1.1 MB in, 1.00
copies and 105 link records. The 30 restarts take 1.7 to 1.8 s. There is no run of that size from before, and 3,000 simulated
nodes have no memory for 175,000 rows.

### Second copies that depended on timing

An unrelated change of the dials made the test of a ten-minute cut count 1.54 copies against its limit of 1.5. The test has one seed.
Twelve seeds of its scenario showed that it had passed by chance, and their traces had two causes:

1. A hub whose next hop was the other hub used up its first three attempts there. It then ignored `Incoming`, or left the region
   without asking again. Both now hold for every attempt before the rotation through all neighbors, which is one more.
2. A hub had up to ten probes pending at the heal, and all became links before any member returned. They carried records,
   and in one seed a second copy. The first handshake now cancels the node's other probes.

| Version, simulated | Seeds of 12 above 1.5 copies | Range |
| --- | --- | --- |
| e5e8cc7 | 4 | 1.35 to 1.67 |
| With [the search](../bugs/membership/region-outage.md#a-search-for-any-path) and [slow-neighbors.md](slow-neighbors.md) | 7 | 1.36 to 2.45 |
| And fix 1 | 5 | 1.31 to 2.05 |
| And fix 2 | 0 | 1.25 to 1.45 |
| 03fd10f, where the hubs also share their probes | 3 | 1.19 to 2.62 |

These copies include all other bytes of the heal, which are about 0.3. So the fixes do not end second copies. In each of the three seeds, two
nodes that are not hubs fetched over links from the other region's hubs, apparently probes that had completed together. That is not fixed.

### Dead owners

The simulator never took more than about 4 s, and the first guess for the real 13.4 s was CPU on the crowded hosts. But 70 real
agents also took 13 s, with all live owners routed after 4. The lab kills a server on each side during the cut, and the
simulated heal did not. A dead owner answers no head query, so its rows moved by random anti-entropy, one region every few
seconds. Hubs now list their region's dead owners on each new link.

Two attempts failed their regression test first:

- The receiver ignored the list for owners that were alive and unconfirmed. Old records of the other side make a dead server
  look alive for a moment after a heal. Only a starting node ignores the list now.
- A request that was lost with a duplicate connection was repeated to random neighbors, as a dead owner has no next hop. It now
  goes toward the owner's region. This came from a trace, and did not make the test pass by itself.

Real agents: `zroute-lab run --nodes 70 --lookup-rate 1000 --phase cut:duration=60,recovery=15,rate=4000`, with 6.6 MB of
differing rows. The bytes include fresh changes until the heal ends, so a shorter heal lowers them by itself.

| Version | Host busy | All changes everywhere | Live owners routed | MB in | Fresh p99: same side, all nodes |
| --- | --- | --- | --- | --- | --- |
| Before | 94%, 99% | 12.2 s, 14.9 s | 3.3 s, 8.2 s | 18.6, 16.7 | 305 and 1,796 ms; 781 and 5,085 ms |
| 1, 2 and slices | 96% | 13.1 s | 4.5 s | 14.0 | 609 and 3,932 ms |
| And the list of dead owners | 68% | 1.9 s | 2.3 s | 5.1 | 206 and 1,104 ms |
| The same, seed 2 | 94% | 4.3 s | 4.3 s | 6.9 | 469 and 3,634 ms |
| The same, seed 3 | 100% | **12.4 s** | 5.2 s | 13.4 | 393 and 4,234 ms |

Seed 3 kills a hub of the cut region. After the heal, old records of the other side make it look alive to its own region, which
then leaves it out of the list. A scripted test reproduces that, and passes if the list has every unconfirmed owner. That version
has not run on real agents.

The latencies follow the host's load and do not compare the versions. The p99 over all nodes includes the changes of the
first second, which were committed before any link existed. In the simulator, changes from then on have a p99 of 160 ms, apart
from one half second with 504 ms in one run.

The unrouted server did not appear in any of these runs. The surplus links and their records are the likely trigger; the
rule that let a late record cause a death has been replaced since.

### Probes of dead members

A server with an empty disk and no seed in reach waits for a probe. In seed 120411982, two cuts left it with 24 of the 85 other members of one region,
and none of them dialed it for 20 s. Two hubs each probed one of 62 dead members a second and the others one in 10 s, each in an order of its
own. An earlier seed of this kind had led to a faster rate for at most 8 survivors.

| Option | Result |
| --- | --- |
| A higher rate in independent orders | On paper: only one node's whole rotation is a bound, and each probe in flight at a heal becomes a link |
| Each prober has a fixed share of the dead members | On paper: under a partial cut, the only node that can reach a member may never dial it |
| One order for all, with evenly spaced offsets and a position that follows the wall clock | Chosen. Each prober still dials every member |

The hubs together dial 8 members a second. That was already the rate for four or more regions and for few survivors, so one rule replaces three.
With d dead members, each is dialed within about d / 8 s, or d / 4 s by a lone node. Clock skew makes the offsets uneven, and at worst leaves one hub's rotation.
So a server that depends on a probe still waits minutes in a part of a fleet that has lost thousands of members.

`heal --nodes 200 --rows 3000 --rate 100 --seconds 5`, simulated, one run each: the cut region healed in 1.3 s before and after, the others in
2.1 and 2.6 s, with 97 and 107 link records.

## Servers that restart together

Simulated: 15 of 1,500 nodes took a median of 3.25 s and at most 3.3 s, and now take 0.9 and 1.6 s. They had waited for each
other. A query that reaches a starting owner is not answered, and a parent that had already confirmed that owner for itself
did not ask again. It took a query for lost only after 0.5 s plus 1 ms per owner, which is 3.5 s for a child's first query
at 3,000 nodes, and the child's own retries backed off. Three changes were measured together:

- A parent asks again when the owner's record shows that it can answer.
- The timeout counts only the owners that have not answered, from the last answer.
- Up to 64 owners are retried without backoff, not 8.

### Links that form during a start

In seed 131018416 both hubs of a region restarted, and a change reached them before their links to the other regions worked. A hub lists its
region's owners on a new link only while its table is fresh, and these links formed 0.3 s earlier. Random anti-entropy then found the change after
9 s, which broke P3. A node now also sends that list on all its cross-region links when its table turns fresh. Listing during the start was
not tried: the hub is then not known to be current, so the list could lack the change.

## Four million rows

`zroute-lab run --nodes 16 --regions iad,fra,nrt,syd --rows 4000000 --lookup-rate 1000 --phase restart`: each owner has the
largest allowed number of rows, 250,000.

**The part that was worse than linear was not in sync.** Replaying the log took 6 s, during which the fleet declared the node dead. One
commit inserted the apps of 250,000 rows in hash order into a directory that grew only as it filled, so all of them overflowed the
first buckets. The directory now grows first. For 4,000 apps, 287,000 stores became fewer than 80,000.

| Version | Host busy | Before the agent starts | Ready | The same at 400,000 rows | Others' p99, ms | Declared dead |
| --- | --- | --- | --- | --- | --- | --- |
| Before (the first with 50,000 lookups/s) | 75%, 63% | 7.0 s, 6.4 s | 19.7 s, 17.5 s | | 471, 463 | Yes |
| The directory, slices, and a faster decoder | 88% | 0.6 s | 11.1 s | | 292 | No |
| Prefetching in the first merge, and a faster commit | 82% | 0.6 s | 6.6 s | 0.80 s | 198 | No |
| Ordering in slices | 85%, 90%, 99% | 0.5 to 0.7 s | 12.7, 10.7, 9.8 s | not run, 1.33, 0.89 s | 320, 261, 295 | No |

Only the gain of the directory is clear. The other rows differ less than the host's load does: the emulator was late for 2% of
its packets in the 6.6 s run, and for 6 to 12% in the four slower ones. The last change therefore has no measured gain; it splits a
step that took 30 ms in the profile. The ratio to 400,000 rows was 8.3, 8.1 and 11.

The remaining time is one thread's CPU, and its profile is flat: checksums, the commit, validation and page faults.

### Slices

| Option | Verdict |
| --- | --- |
| Fetch a large owner in ranges of versions | A row that a later range supersedes looks deleted meanwhile, and each range scans all rows |
| Queue snapshots without a window | The sender is faster than the merge, so the queue would hold most of the table |
| Limit the requests in flight by their expected size | Versions say nothing about size: an old owner has millions of versions and 100 rows |
| Enter the epoch before the first slice, so that live changes apply meanwhile | The replica would cover answers of earlier epochs without holding their rows |
| A window of 4 MiB per link; slices only for an owner's first merge | Chosen |

Still in one step, for an owner of 250,000 rows: copying from the table (45 ms), decompressing, and a later merge (two scans,
30 ms). Slicing the copy needs a cursor in the table and a pause of that owner's changes. At 4 million rows on 3,000 nodes, an
average owner has 1,300 rows.

## Simulated heals before heartbeats and congestion control

Simulated figures, with no CPU time or congestion control: one run each of `heal --nodes 500 --rows 175000 --rate 1000 --seconds 10`
and `heal --nodes 3000 --rows 6000 --rate 100 --seconds 5 --restarts 30`.

| Measure | 500 nodes, 175,000 rows | 3,000 nodes, 6,000 rows |
| --- | --- | --- |
| Heal of the cut region, and of the others | 3.2 and 2.7 s | 2.1 and 2.1 s |
| Copies of each missed row into the cut region | 1.15 | 1.00 |
| Payload into the region and out of it, with the fresh changes | 6.1 and 20.6 MB | 1.1 and 1.9 MB |
| Fresh changes' p99 to the owner's side; the floors are 146 and 142 ms | 160 ms | 158 ms |
| The same to all nodes, which includes the time to reconnect | About 2 s | 500 ms |
| Link records | 139 | 105 |
| Restart of 30 servers at once | | 1.7 to 1.8 s |

The first run takes 3 minutes on 4 threads. The second takes 14 minutes on 7, and 19 GB.

At 58196b9 the same two commands healed in 2.5 and 2.2 s, with 114 and 112 link records, and the 30 restarts took 1.6 to 2.2 s.
[figures-0.2.0.md](../measurements/figures-0.2.0.md#simulated-heal) has the rest.

## Not tried

- The cut region's hubs still send its rows 18 to 36 times; other regions relay them only by chance. That is up to 16 MB, or 1.3 s of a
  100 Mbit/s uplink. The relay tree of the bulk class could carry them.
- A parent builds the same snapshot for each child.
