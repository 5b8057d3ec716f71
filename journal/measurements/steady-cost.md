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

The fingerprints of 2,000 simulator seeds are unchanged. A link record that changed only a round-trip time also rebuilt the
graph on every node: 48 of them made that 28% of a 1,000-node simulation's profile. Their rate on the testbed is unknown.

## Gaps within a batch

A link sends its stops first, so a busy owner's versions arrived out of order in most batches. Each gap scheduled a fetch and
rewrote the owner's saved state. A node now sorts a batch by owner and version before it applies it. With 16 agents, in two
pairs of simultaneous runs, the protocol thread's `perf` samples fell from 63,105 to 61,768 and from 57,706 to 56,126.

That is a fifth of the 12 to 20% by which this thread exceeded the release's in the table above. Of the remainder, the B-tree of
unrouted rows has about 3 points, and 10 more wake-ups a second and the senders' queues an estimated 1 to 2 each.

## Where a leaf's time goes

**Method.** Fleets of 24 to 120 agents with 400,000 short rows, or 100,000 in 35 regions. A temporary patch gave every agent 2,900
synthetic members with link records, heartbeats and versions, and let only a fifth of the real nodes write, so that the others only
receive, as on the testbed. The fleets that are compared ran at the same time with the same seed, at a load average of 60 to 120.
Two fleets of one build then differ by up to 1% in the mean and 3% in their leaves. Each figure is one such run unless it says otherwise.

| A leaf's protocol thread | Wake-ups per second | Percent of a core |
| --- | --- | --- |
| 500 changes/s | 93 | 1.29 |
| 2,000 changes/s | 98 | 1.82 |
| A C loop of `poll` and `recv` | 83 | 0.22 |

So a change costs about 3.3 µs, and a wake-up about 120 µs, of which the kernel needs 27. The other 90 µs are the largest item: half of the
thread. They are spread over 2,400 cache lines of code in 355 pages, and even a function that decodes a varint takes 1 µs in each
wake-up. The passes over 3,000 members take only about 0.03 points.

| Change | Gain |
| --- | --- |
| Updates of the B-tree of unrouted rows are buffered, and applied in order, 1,024 at a time | Its functions, with the new sort, fell from 6.9% to 2.1% of a leaf's profile |
| A hub sends its heartbeats with a batch, and other nodes send theirs while awake | A leaf wakes 96 times a second instead of 99. Before, the hub sent them at any wake-up within 24 ms of their time |
| The watchdog does not wake a parked API worker | 3 to 4 context switches a second, about 0.01 points |
| One clock read for a batch of trace records | About 1% of a leaf by the profile. It lowers only the cost of measuring |
| The four together | A leaf 2.02% to 1.87%; the mean of 40 nodes 4.67% to 4.49% |
| A record that changes only RTTs of another region updates the edges in place, except on a node that has computed segments | With 35 regions, rebuilds and liveness fell from 3.9% to 0.2% of a leaf's profile, in separate runs |
| One table for both generations of seen items, and a ring of bytes for the items kept for replay | A leaf's protocol thread in three runs: 1.74% to 1.69%, 1.85% to 1.83%, and 1.83% to 1.73%. About 6 more page faults a second |
| Fat LTO with one codegen unit, and twelve cold crates at `opt-level = "z"` | The mean of 30 nodes 4.79% to 4.67%, and 5.76% to 5.54%. Resident program text 15.1 to 13.0 MiB. A build takes 5 to 8 minutes on this loaded machine instead of 2 to 4 |

Other changes of the same time took some of that back. With the table's templates and huge pages, and without the new release profile, a
leaf took 1.81% against the 1.93% of `c4e0936`. The templates' prefetching has about 3% of its profile.

**Against the release.** 50 agents in three regions, all writing, without synthetic members; means over all agents.

| | `8c60425` | `c4e0936` | `8c60425` | `3ce3a2b` with fat LTO |
| --- | --- | --- | --- | --- |
| All threads, percent of a core | 4.55, 4.23, 4.44 | 4.98, 4.76, 4.88 | 4.21 | 4.42 |
| Protocol thread | 2.82, 2.62, 2.78 | 3.29, 3.15, 3.25 | 2.61 | 2.93 |
| Heap, text and table, MiB | 9.2, 12.3, 37.9 | 9.0, 15.2, 42.0 | 9.2, 12.3, 38.0 | 10.0, 13.0, 36.8 |
| p99, ms; the floor is 117.9 | 136.0, 139.0, 135.3 | 136.3, 139.2, 135.8 | 136.2 | 137.0 |

So the excess over the release fell from 9 to 13% to 5%, before the change to seen and recent items, and memory is level with it. By source
file, the remaining excess is in the table's templates, the unrouted rows, the decoder, version sets, the senders' queues and the standby links' timers.
None has over 2% of the thread. On 900 agents at the testbed's density, `0e7039a` with thin LTO took 2.94% and 62 MiB; hubs are 8% of that fleet, and 2% of the testbed.

**Failed attempts**, all aimed at the 90 µs. None of them warms the branch predictors, which is the remaining guess. The virtual machine has no
performance counters to confirm it.

| Attempt | Protocol thread of a leaf, before and after | Why not |
| --- | --- | --- |
| Program text on huge pages | 1.98, 1.97 | No gain |
| The heap on huge pages | 1.98, 1.88 | It needs `malloc_trim` off, and resident memory rose by 6 MiB |
| A linker script that puts the sampled functions together, in 1 MiB | 1.86, 1.81; the mean is unchanged | Within the noise, and the list of symbols would go stale |
| Prefetching the 2,400 sampled lines of code after each wake-up | 1.57, 1.59 | It costs what it saves |
| Prefetching the driver's state and 14 kB of stack | 1.57, 1.61 | The same |
| glibc's thread cache at 128 blocks, without fast bins | 1.67, 1.73 | No gain, and 1 to 3 MiB more |
| `opt-level = "s"` for all but seven hot crates, with fat LTO | 1.67, 1.63; the mean 3.89% to 3.98% | 1.3 MiB less text, but the API thread is 7% slower |

## The busiest node

**A wrong guess:** that it is a hub. In run 3 it is `gru-48`, which is not among the four lowest ranks of its region. Its load fits the first owner of the
lab's Zipf distribution, with about 330 writes a second, and in every local fleet the top writer is the busiest node. A write wakes the API
thread twice, the protocol thread twice, and the log thread twice, once for the disk. That costs about 350 µs here, in equal parts, beside the
node's work as a receiver. No change above affects it. The target of 9% needs fewer threads on that path, or writes that share an `fdatasync`.

A hub wakes 400 to 600 times a second. After the context switch come the allocator with 6% of its profile, heartbeats with 4%, and the choice
of links for each item with 3%.

## Memory beside the table

A heap profile of a leaf with 2,920 members and 400,000 rows has 9.9 MB: ID indexes 2.6, members with their records, graph and log about 3,
the table's free-space marks 1.0, unrouted rows 1.0, zstd's contexts 0.6, receive buffers 0.5, and items kept for replay 0.4. QUIC
connections take 0.2. No row is held twice. Program text and libraries are resident almost whole, because the kernel maps the page cache's large folios.

## Not built

| Idea | Why not |
| --- | --- |
| A second socket, not polled, for hellos and heartbeats | It would save a leaf about 13 of 96 wake-ups, the cheap ones. It needs a flag in the packet header and kernel timestamps for RTTs |
| Profile-guided optimization | A build would need a training fleet, or a stored profile that goes stale |
| Longer batches | They cost propagation time |
| Reusing the buffers of datagrams | Not tried. It could save up to 7% of a hub |
| Releasing the program's text after the start | The pages are shared and reclaimable, so only the figure would fall |

## Batching by the fleet's diameter

A hub measured a change's lead against the far end of that change's origin. Nearly every region is the far end for some origin, so most
batches stayed near 12 ms. Only changes that cross the whole fleet decide the p99, so the lead is now measured against the diameter.

| Interval, in a model of the reference topology at 2,000 changes/s (simulated) | Batches per node and second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| 12 ms and half of the lead over the origin's far end, up to 24 ms | 63.4 | 130.9 | 153.5 |
| **Half of the lead over the diameter, up to 24 ms** | 50.9 | 134.3 | 153.5 |
| The same up to 30 ms, and 50 ms | 48.9, 48.0 | 134.5 | 154.0, 153.7 |
| All of the lead that the origin's hub leaves, up to 30 ms | 42.7 | 136.8 | 155.9 |

Three pairs of simultaneous fleets of 80 agents in six regions, without LTO, on a shared machine. The new build also encodes heartbeat ages
once for all links, omits an empty pass of the event loop after each reclamation of table blocks, and has the other changes up to `418f3d7`. None was timed alone.

| | `d9cbe52` | New |
| --- | --- | --- |
| The quieter half, percent of a core | 2.85, 2.79, 2.73 | 2.57, 2.53, 2.51 |
| Its protocol thread's context switches per second | 122, 121, 133 | 105, 103, 115 |
| All agents, percent of a core | 5.43, 5.31, 4.68 | 5.11, 4.99, 4.48 |
| p50, ms | 125.5, 125.2, 127.8 | 128.5, 128.2, 130.8 |
| p99, ms | 156.5, 156.5, 160.0 | 156.5, 156.2, 159.2 |
| Resident memory, MiB | 60.6, 60.8, 60.8 | 61.9, 61.7, 61.5 |

With a limit of 30 ms, 300 agents in eight regions took 2.31, 2.12 and 2.21% against the release's 2.29, 2.19 and 2.10%, in alternating runs
on an idle 32-core machine. Idle, they took 0.18 to 0.22% against 0.12 to 0.13%. The p99 was 156.0 ms against 155.2 to 155.5.

**Not kept:** that limit. It is also the slack of hellos, and with it `pages_grow_although_each_reply_takes_over_a_second` needs 10 pages, one over
its bound. One reply takes 4.8 s, the page falls to its least size, and on a path with an RTT of 1 s it then only doubles.

**Not tried:** one worker for the API's requests. With two, each write also wakes the idle one up to twice.

**Not kept, and an open defect:** omitting that empty pass, by returning `(reclaim_surplus() && has_surplus()) || compact_next_blocks()` from
`Writer::run_maintenance`. On `418f3d7` two fault tests then fail, with or without the new batching. The change should alter only timing, so the
failures probably show defects that other timing can expose too. Neither was traced.

| Test | Failure |
| --- | --- |
| `start_ends_in_time_on_slow_paths_although_every_neighbor_is_starting_too` | A node does not route to a healthy, connected owner |
| `stops_beyond_the_link_capacity_cause_no_congestion_collapse` | 207,399 link drops, against a bound of 200,000 |
