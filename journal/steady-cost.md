# The steady cost of a node

With 3,000 agents at 2,000 changes/s, `815ca39` took 3.07% of a core and 69 MiB, against the 2.45% and 63 MiB of `8c60425`.
All figures below are from a 32-core virtual machine with a load average of 25 to 170. The fleet was not measured again.

## The regression

**CPU.** The idle figure rose by as much as the loaded one, from 0.30% to 1.08%, so the cause follows the members and not the
changes. A fleet of 24 does not show it. The member log, which read every member each second, fits: 0.18% of a core here, and
a cache miss on the testbed costs two to four times as much.

**Memory.** The two runs had different rows, since the lab's now have longer names and more metadata. 16 agents, 400,000 rows,
three rounds in which the three fleets ran at once:

| | `8c60425`, short rows | `7a98009`, short rows | `7a98009`, the default rows |
| --- | --- | --- | --- |
| Mean resident memory, MiB | 57.1 to 57.3 | 64.5 to 65.0 | 73.0 to 73.3 |
| One agent's table, program text and heap, MiB | 37.3, 12.4, 8.9 | 40.6, 14.8, 10.1 | 49.4, 15.2, 10.6 |
| Protocol thread, mean percent of a core | 4.28, 4.84, 3.14 | 4.82, 5.40, 3.78 | 4.87, 5.33, 3.89 |
| Wake-ups per second of the quietest | 152, 160, 145 | 160, 171, 153 | 165, 169, 147 |

The longer rows cost 8.4 MiB, which is more than the fleet's rise. On equal rows these agents are still 7.5 MiB larger. The fleet
shows none of that, perhaps because the new ID index saves most with many small owners. With the default rows the table
alone exceeds the target of 48 MiB, so that needs smaller records. Each one repeats its app's name of 16 to 30 bytes.

## Passes over all members

3,000 members, with the caches evicted before each call. Each figure is the median of 41 calls in one run.

| Pass | Per second | Before, µs | After, µs | Change |
| --- | --- | --- | --- | --- |
| Member log | 1 | 1,800, scaled from 350 members | 0 | It runs only after a member's liveness or routability has changed |
| Freshness, while anything watches | 5 | Not timed | 0 | A count of last-known owners |
| Graph, after any link record in the fleet | 0 to 12 | 1,907 | 390 | Unchanged members' edges are copied from the previous graph |
| Start of an anti-entropy round | 0.5 | 542, 585 | 310, 315 | A member holds its record's sequence, so no record is read |
| Answer to a digest | 0.5 | 610, 686 | 455, 454 | The same |
| Merge of the fleet's heartbeats | 4 | 93, 87 | 55, 65 | One byte of state for each member is read, not 40 |
| Search for overdue heartbeats | 2 to 3 | 96, 91 | 56, 71 | The same |

The fingerprints of 2,000 simulator seeds are unchanged. A link record that changes only a round-trip time also rebuilds the
graph on every node: 48 of them made that 28% of a 1,000-node simulation's profile. Their rate on the testbed is unknown.

## Gaps within a batch

A link sends its stops first, so a busy owner's versions arrived out of order in most batches. Each gap scheduled a fetch and
rewrote the owner's saved state. A node now sorts a batch by owner and version before it applies it. With 16 agents, in two
pairs of simultaneous runs, the protocol thread's `perf` samples fell from 63,105 to 61,768 and from 57,706 to 56,126.

That is a fifth of the 12 to 20% by which this thread exceeded the release's in the table above. Of the remainder, the B-tree of
unrouted rows has about 3 points, and 10 more wake-ups a second and the senders' queues an estimated 1 to 2 each.

## Roofline of a leaf on the testbed

Calculated from the unit costs in [roofline.md](roofline.md).

| Work | Per change | Per second | Unit cost | Share of a core |
| --- | --- | --- | --- | --- |
| Wake-ups for batches | 0.03 | 42 to 83 | 85 µs | 0.4 to 0.7% |
| Wake-ups for hellos, heartbeats and timers, and of other threads | | 12 and 8 | 85 µs | 0.2% |
| Packets read and decrypted | 0.1 | 230 | 3 µs | 0.1% |
| Cache misses, partly overlapped: 4 in the table, 3 in the protocol, and 3 in the B-tree for a stopped row | 8 | 16,000 | 0.35 µs | 0.6% |
| Passes over all members: 0.9 ms here | | | | 0.2 to 0.3% |
| Sum | | | | 1.5 to 1.9% |

Hubs and the sends of inner nodes add about 0.55 to the mean. A mean of 1.5% therefore needs fewer wake-ups, which means longer
batches and a higher p99. A hub wakes 450 to 750 times a second. Its profile is flat: after the kernel's context switch, with 14%,
come the allocator with 7% and the table's commit with 3%.

## Not built

| Idea | Why not |
| --- | --- |
| Shards or deferred updates for the B-tree of unrouted rows, which has about 3% of the protocol thread | Either still misses the cache at the leaf and its parent |
| Reusing the buffers of datagrams | Not tried. It could save up to 7% of a hub |
| Releasing the program's text after the start | The pages are shared and reclaimable, so only the figure would fall |
