# Roofline of the main job

Unit costs were measured on the virtual EPYC hosts that ran the fleet. A cache miss there costs 250 to 500 ns, with the
nested page walk, and a wake-up from idle 70 to 100 µs even in a bare C loop.

## Propagation

| Step | Least | As built |
| --- | --- | --- |
| Light: one-way delay to 99% of nodes, p99 over changes | 140.5 ms | |
| Batch toward the hubs, and across regions | 0 | Up to 1 + 5 ms |
| Batch into the region | 0 | Up to 12 ms in the farthest regions |
| Three hops up and three down within regions | 0.9 ms | 9 to 11 ms, since hosts are 1.5 to 1.9 ms apart |
| Sum | 141 ms | About 168 ms; measured 162 to 168 ms |

The fsync precedes the commit, so it is outside this figure.

## CPU of a node that is not a hub, at 2,000 changes/s

| Work | Count per second | Unit cost | Share of a core |
| --- | --- | --- | --- |
| Wake-ups for batches, 24 to 12 ms apart | 42 to 83 | 85 µs | 0.4 to 0.7% |
| Sends to children, one on average | 170 packets | 10 µs | 0.2% |
| Table: about four dependent misses per row, overlapped in batches | 2,000 | 1.6 µs | 0.3% |
| Duplicate filter, member and validation: about three misses | 2,000 | 1 µs | 0.2% |
| Hellos and anti-entropy over 3,000 members (measured idle) | | | 0.3% |
| Sum | | | 1.4 to 1.7% |

The 70 hubs take about 15% each, which adds 0.35% to the mean. So 2% is near the limit on these hosts. The measured profile
of the protocol thread is flat: `handle_item`, whose time is the misses above, has 8%, the table's commit 4%, and nothing
else over 3%. With 30 to 60 agents on one 32 MiB L3 cache, every wake-up also starts with cold code and data.

## Bytes

A one-row transaction has about 90 bytes. Two links to each of 34 regions make 6.1 kB per change. Packet headers, hellos and
anti-entropy bring that to 10 kB. A row in a compressed bulk transaction has 19 bytes, so 100,000 rows are 1.9 MB into
each node and 65 MB out of the owner's region: 0.5 s at 1 Gbit/s.

## The testbed at 2,000 changes/s

A host has 38 agents, of which 0.9 are hubs on average. *Counted* figures are from leaves of local fleets with 12 ms batches
([steady-cost.md](steady-cost.md)); nearer regions get batches up to 24 ms apart. The others are calculated.

| | Least per change and node | As built | Per node and second | Per host and second |
| --- | --- | --- | --- | --- |
| Bytes received | 19, a compressed row | About 95, with packet headers | 190 kB, and 13 kB of heartbeats | 7.7 MB, or 62 Mbit/s |
| Bytes across regions, per change in the fleet | 650: one copy to 34 regions | 10.9 kB, measured | | 270 kB |
| Packets received | 0.042: one for each batch | 0.12 | 200 for batches and 35 others | 9,000, and as many sent |
| Wake-ups of the protocol thread | 0.042 | 0.048, counted | 96 | 3,600, and 500 for a hub |
| System calls | 0.083: `ppoll` and `recvmmsg` | 0.15, counted | 300 | 11,000 |
| Cache misses for the row | 4: ID index, record, directory, trie node | About 10, overlapped in batches | 20,000 | 760,000 |
| Cold cache lines of code and state | | Up to 120: 2,400 for each wake-up, counted | 230,000 | 8.7 million |
| Page faults | 0 | 0.002, counted | 3 to 11 | 100 to 400 |

| Percent of a core | Least | As built, on the development machine |
| --- | --- | --- |
| A leaf's wake-ups | 83 at 27 µs: 0.22 | 96 at 120 µs: 1.15 |
| Its changes | 2,000 at 1.4 µs: 0.28 | 2,000 at 3.3 µs: 0.66 |
| Its other threads | 0 | 0.05 |
| Sends to one child, on average | 83 at 20 µs: 0.17 | 0.3, estimated |
| 70 hubs, over 3,000 nodes | 0.1 | 0.2 to 0.3 |
| 2,000 writes, over 3,000 nodes | 0.01 | 0.02, and about 0.1 on the way up |
| Mean | 0.8 | 2.5 with 12 ms batches, 1.9 with 24 ms |

The bytes are a fifth of a host's tunnel of about 300 Mbit/s, so bandwidth limits the rate before the CPU does. Page faults and system calls do not
matter. The distance to the least CPU time is mostly the cold start of each wake-up, and a mean of 1.5% needs that to cost about 40 µs.

## Batching by lead time

Wake-ups are the largest term, and the time allows no longer batches in the regions that a change reaches last. Most regions
are not last for most changes. A hub therefore adds half of an item's lead over the far end of the fleet to its interval.

| Interval | Nodes per host | p99 | Mean CPU |
| --- | --- | --- | --- |
| 10 ms | 60 | 161.9 ms | 3.24% |
| 12 to 24 ms | 47 | 164.7 and 164.4 ms | 2.62% |

These are single runs at 3,000 nodes. The gain is not the batching's alone: the table's writer went from 3.0 to 2.2 µs per
change between them, which accounts for about 0.16 points, and the hosts were less crowded. The price is up to 14 ms more
for a change to reach nearby regions under load. `max_tree_flush_us=12000` turns it off.

## CPU per row at a receiver

At 3,000 nodes a change of 100,000 rows cost each agent up to 0.45 core-seconds. `cargo run --release -p zroute-proto
--example receiver` isolates the path from flooded bytes to the commit. Eight receivers of 400,000 rows and 3,000 owners
take turns on one thread, so each turn starts cold. All builds below ended with equal digests.

| ns per row, median (range) of five alternating runs on an idle 32-core EPYC virtual machine | `9f5e823` | `434eb0e` | Aim |
| --- | --- | --- | --- |
| 100,000 new rows of one app in one transaction | 1,279 (1,268 to 1,342) | **864** (827 to 916) | 600 |
| 100,000 rewritten rows in 3,000 transactions | 965 (944 to 1,077) | **638** (629 to 730) | 600 |
| Loading 400,000 rows | 906 (871 to 925) | 615 (598 to 657) | |
| Single changes, 36 in a turn | 2,204 (2,002 to 2,475) | 1,463 (1,385 to 1,820) | |

**A wrong guess:** that this path was most of the 0.45 s. It was 0.10 to 0.13 s here, and up to 0.22 s on a crowded host.
The last row is worth 0.15 points of a core at 2,000 changes/s. The fleet's mean was not measured again for this entry.

Each change against its predecessor, as medians in ns. "Busy" means a load average of 25 to 70 on 32 cores, where one
build's runs differ by up to a factor of two.

| Change | Host, runs | Result |
| --- | --- | --- |
| A decoder without serde, a table for label bytes, an ASCII test for UTF-8, and a set of ids that holds 4-byte offsets | Idle, 4 | One owner 1,113 to 906; all owners 910 to 741; single 2,044 to 1,804. One run for all owners was in the old range |
| Overlapping a datagram's misses in the duplicate filter and the members | Idle, 3, with 24 receivers; busy, 3 | Single 2,461 to 1,789; busy 3,643 to 2,007. The ranges overlap |
| Size classes for lists, and sizes in demand stay cached while the table grows | Idle, 5 | One owner 1,114 to 954, within the range. The free lists' share of the profile halved. It costs 0.2 MiB |
| Merging a list with its changes in one pass, and one integer as the sort key | Busy, 3 and 7 | Within the noise: all owners 1,365 to 1,250, then 872 to 1,023 |
| Prefetching each trie node once, not once for each row | Busy, 3 and 7 | All owners 1,250 to 1,140, then 1,023 to 765, within the ranges |
| Batches of 64 changes on the stack, and inline comparison of labels | Busy, 5 and 7 | Within the noise: all owners 1,013 to 739, then 849 to 960 |
| Members in contiguous chunks; reading an address in place | Busy, 3 to 7 | Within the noise. The passes over all members were not timed |

| Not kept | Why |
| --- | --- |
| Keeping all cached blocks while the table grows | No gain, and the table exceeded its 44 MiB. Lists grow by one word, so the cache filled with sizes that nobody needed |
| Building the checksum's fixed fields with overlapping stores | `hash_content` has 12% of the one-owner profile, on a load that spans two stores and so waits for the previous row's cold stores. Its share did not fall |
| Keying the trie by record offset, so that a slice's rows are adjacent | Not built. `pick_next` and the stable order find a row by the hash of its id |

Why one owner's rows still miss the aim: each slice of 1,000 rows copies about 900 of the app's 4,096 lists (about 35% of
the profile), the kernel supplies about 20 MB of new pages (12%, and 22% on the fleet's hosts), and the owner's index is
rehashed as it grows (5%). Two designs were not tried. A receiver could apply a large transaction in the order of the id
hashes and record its versions at the end, as a sliced merge does. It could also decompress twice instead of keeping 7 MB.
[bulk-streams.md](../design/bulk-streams.md) has what became of both.

## Memory per member

A heap profile of 1,000 simulated nodes had 2,800 bytes for each pair of nodes at the peak of the cold start.

| Part | Bytes | Change |
| --- | --- | --- |
| Datagrams kept for repair and replay | 1,100 | None. They follow the rate of link records, not the number of members |
| Member | 500 | 256 bytes in chunks of 32. Open queries and tombstones are boxed, and the 150-byte record is behind an `Arc` |
| The record's links and names | 340 | Simulated nodes share equal records. An agent keeps its own |
| Owner table with its outgrown copies, and the owners' indexes | 190 | 90 in scale mode, which reserves them |
| Graph and segments | 230 | None |
| Rate limiters for notices | 90 | Full buckets are dropped |

So an agent saves only about 150 bytes per member, by calculation. Its resident memory fell for
[another reason](../design/agent.md#free-pages-inside-the-heaps).

The guess that the members limit the simulator was half right. The start does too, at 10,000 nodes:

| Start | Link records per node | Outcome |
| --- | --- | --- |
| Random order in 3 s, 100 seeds | | 80 GB within 3 simulated seconds |
| Random order in 40 s, 100 seeds | 7 and rising | 6.5 MB per node at 2,900 nodes, with 23 links each; stopped |
| Random order in 160 s, 100 seeds | 16 | Hours of CPU time by extrapolation; stopped |
| Rank order in 40 s, members of 328 bytes | 7 | 49 GB at 7,000 nodes; stopped |
| Rank order in 48 s, members of 256 bytes | 9 | [The simulator's README](../../testing/zroute-sim/README.md#scale-mode) |

mimalloc replaced glibc's allocator in the simulator, where that had 20% of the profile. Its gain was not timed alone.
