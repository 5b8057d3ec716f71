# Bulk writes and the owner's write path

## Problem

With 3,000 agents, 100,000 rows took 5.1 s from one owner and 7.3 s from all, against a target of 1.4 s. With a core for each agent they took 536 ms
from the request, and one owner committed 45,000 single rows a second, with stalls of 120 to 160 ms.

## Roofline

| 100,000 rows, 17 MB of JSON, 1.5 MB compressed | ms |
| --- | --- |
| Light from iad to syd | 119 |
| One link between regions at its initial 25 MB/s; at 1 Gbit/s | 60; 12 |
| The owner's neighbor receives and validates all before it forwards any. It cannot be hidden without giving up P5 | 20 to 50 |
| The request on loopback, and its parse on 8 cores | About 30 |
| The plan, and the apply at the last node, each on one thread | About 25, and 60 |

So this design needs about 320 ms at today's pacing. On the testbed an agent has 0.2 of a core, which allows 2 µs a row for everything.

## Each change's own gain

Shares are of profiles on a loaded machine, one run each.

| Change | Evidence |
| --- | --- |
| **The checkpoint takes a large transaction as it arrived.** Before, it copied the rows back from the table, with a scan of the owner for each page | That was about 40% of a receiver's samples. A rewrite of 100,000 rows took 5.2 µs a row on `protocol` and 0.55 on `checkpoint`, and then 1.46 and 0.06 |
| **A transaction that routes over 16 rows is bulk, even with a stop.** Since 0.3.0 a new address counts as a stop | By calculation, 98% of the lab's transactions of 33 rows have one. So the change from all owners was live: two copies, no flow control, and ahead of other changes. [bulk.md](bulk.md#all-owners-at-once-again) has that cost |
| A bulk pack is compressed once for all links, and a relay forwards a full one unchanged | Not measured alone. The previous cache had 32 packs, and a link's transport queue takes about 50 at once |
| A body is cut between its changes and parsed on up to 8 threads. Validation runs beside the sort, and the frames are compressed before the plan. The planned rows are in an `IndexMap` | From the request to the owner's first row: 231 to 347 ms in 0.3.0, and now 106 to 174 |
| The log is compacted between group commits | The longest write of 8 s: 140 to 183 ms, and now 54 to 58 |
| One lookup of the user for each connection, one wake-up for a write, replies from the history thread, and no hyper or router for small writes | Only measured together: 71 to 90 µs of `api` for a write, and now 28 to 43 |
| The staging budget counts a compressed transaction's memory, and not its decompressed size | Ten owners wrote 250,000 rows each, and both hubs left two transactions to sync. The budget held 5 of them, and now holds about 14 |

The class rule has a price. A stop among over 16 routable rows takes the bulk path, so it waits for a hub's batch, has one copy, and has no priority on a congested link.

**A busy owner paid that price all the time.** Its client collects the changes that become due during a write, so at 30,000 changes/s half of all bytes were bulk, and more as writes slowed.
Now a transaction is live with up to as many routable rows as its owner has written in about the last second. The change from all owners is still bulk, since most of them are idle before it.

| 56 agents, p99 in ms, three alternating runs | 16 rows | With the owner's recent rows |
| --- | --- | --- |
| 20,000 changes/s | 151, 151, 267 | 150, 151, 169 |
| 100,000 rows from all owners | 478, 481, 704 | 464, 456, 703 |
| 40,000 changes/s | 394, 333, 2,581 | 173, 233, 163 |
| 60,000 changes/s | 1,647, 2,054, 4,216 | 466, **2,726**, 789 |
| Bytes across regions for a change at 40,000/s | 504, 505, 480 | 582, 527, 573 |

The hypervisor delayed the last run of the first column, and the last two of the second. Those runs used an exponential decay with a half-life of 1 s, which a division has replaced, so that a simulation does not depend on a math library.

## Results

An otherwise idle virtual machine of 32 EPYC cores, three alternating runs. It gives 0.3.0 half of the write rate of the machine above. The new code precedes the staging
budget, and its checkpoint was rewritten during some of the bulk writes.

```sh
zroute-stress --regions iad:6,fra:3,syd:3 --readers iad-1,syd-2 --report iad-2,syd-2 --data-directory DIRECTORY sleep:4 bulk:1:100000 bulk:1:100000
zroute-stress --regions iad:1,fra:1 --readers fra-1 --rows 100000 --apps 50000 --threads 1 --report iad-1 --data-directory DIRECTORY \
  --agent-argument=--max-changes-per-second=1000000 closed:64:2 closed:256:8
```

| | 0.3.0 | Now |
| --- | --- | --- |
| 100,000 new rows from the request to the last agent, ms | 589, 827, 559 | 436, 488, 420 |
| Their rewrite | 728, 791, 570 | 555, 525, 459 |
| Writes a second on 64 connections | 23,600, 13,700, 25,600 | 29,800, 28,600, 37,500 |
| On 256 | 25,500, 19,200, 22,200 | 34,000 (under `perf`), 56,300, 43,100 |
| `protocol` for each of those, µs | 25, 30, 27 | 22, 14, 19 |

**Neither 300 ms nor 100,000 writes a second is reached.** In the best bulk run, the owner showed its first row at 106 ms, the far hub at 285, its leaf at 337, and the
leaf its last at 420. Under single writes `protocol` was about 80% busy with a flat profile, and glibc's allocator had about a fifth of `api`.

## What failed

**Lookups on two cores.** `zroute-proxy-lab isolation --seconds 3 --agent-cores 2`, one run, with the policies set from outside. The lookups alone nearly filled both cores of this
machine, so it cannot show 5 ms, and no policy was adopted.

| Maximum, ms | HTTP | DNS |
| --- | --- | --- |
| No writes, 0.3.0; now | 101; 23 | 7; 8 |
| Bulk writes, 0.3.0, twice | 225, 326 | 10, 173 |
| Bulk writes, now, twice | 187, 216 | 25, 79 |
| `api`, `log`, `history` and `checkpoint` at `SCHED_IDLE` | 134 | 25 |
| `protocol` too, while the control stalled for 52 ms | 1,109 | 331 |
| Instead, the lookup threads at nice -15 | 722 | 183 |

**Wrong guesses:** that the second decompression matters, and that each level validates before it forwards. The first is about 7% of a receiver, and only the owner's neighbors do the second.

| Not built | Why |
| --- | --- |
| Parsing while the body arrives | It hides at most the 15 ms of the upload, and an upload's budget covers only its bytes |
| Keeping the decompressed changes for the apply | 10 MB of new pages cost what the decompression does ([bulk-streams.md](bulk-streams.md)) |
| Growing the table while the parts arrive | The next step for new rows: new pages are about a tenth of a receiver's samples |
| Skipping the renewal of a write without a lease, or the probe of its connection | The first needs the owner's rows, so the protocol thread skips it. The second orders a write before those that its client sends after a close |
| A compaction's first scan in slices | It is probably the remaining stall |

## Fetches of queued transactions

A run of 3,000 agents had the class rule, but not yet the shared packs. A hub spent 330 ms compressing packs, and the change from all owners was still queued after 3 s. Every node then
fetched up to 3,000 owners, at about 200 µs each against 6 µs for a live change. A relay forwards no transaction that it has fetched, so its children had to fetch too, and the fleet did not recover.

Owners with an announced transaction are now fetched at 16 a second while that may be queued. Up to 32 missing owners are fetched as early as before. A rule for all fetches was rejected, since
steady bulk traffic would then stretch a heal of 3,000 owners to over 3 minutes. The rule has not been run on that fleet.

In the same run, one owner's rows reached half of the nodes after 2.7 s. Each spent 66 ms on validation and 130 ms on the apply, and the hypervisor took a third of the hosts' time. So the CPU alone
needs 1.4 s there, and starts its larger part only after the last byte.

## Ten concurrent writes of 250,000 rows

One observation had 14 to 16 s for these, against 8 to 9 s on 0.3.0. Its workload was not recorded, and none of the following reproduces it. The write limits were raised, since
eight writes get 429 otherwise. The runs alternate, at a load average of 40 to 70.

| Seconds until the last reply | 0.3.0 | 56894347 |
| --- | --- | --- |
| The same ids with other weights, in one app | 8.4, 8.5, 8.2 | 6.2, 3.7, 5.8 |
| The same with two peers | 13.7, 8.7 | 7.9, 5.9 |
| As replacements | 8.4, 7.2 | 5.7, 6.7 |
| In 50,000 apps; another app in each write; an app for each row | 5.8; 9.2; 8.6 | 4.9; 5.6; 6.0 |
| Distinct metadata of 10 bytes; of 120 | 11.5; 25.0 | 5.3; 18.5 |
| With leases | 29.4, 32.8 | 23.6, 24.2 |

With leases, 29% of the samples are in `memcmp`, and the next largest are `BTreeMap` operations and the local writer's lookups. That was not optimized.
