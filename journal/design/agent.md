# The agent's threads and memory

## Threads

**Problem.** The protocol must keep its hellos and batches on time while the disk stalls, a client posts 64 MiB, or nobody reads
standard error. Wake-ups are the main CPU cost: 70 to 100 µs each on the development VM, against a budget of 2% of a core.

| Option | Verdict |
| --- | --- |
| Everything as tasks of one multi-threaded runtime, with the state behind a lock | Not built. Any long task or lock holder delays hellos, and work stealing adds wake-ups |
| Everything on one thread | Not built. `fdatasync` and the parse of a large body block for milliseconds to seconds |
| **One synchronous protocol thread that owns the socket, the state machine and the table, and a thread for each thing that can block** | Chosen. An agent without DNS and xDS has 8 threads when idle |

`crates/zroute/src/daemon/mod.rs` lists the threads. Other threads reach the protocol thread through two bounded queues: commands
of constant cost run in every iteration, and queries that copy rows or members start only within a 250 µs slice. Lookups use
neither, since they read the shared table. The watchdog counts only time in which a loop's thread sleeps or runs, so a paused
or starved agent does not kill itself.

## Allocator

**Problem.** After bulk work an agent stayed about 45 MiB above its live data, against a target of 64 MiB in all. glibc raises its
`mmap` and trim thresholds to the largest block ever freed, and then keeps that much in each thread's arena.

| Option | Resident after bulk work, one run each |
| --- | --- |
| glibc as it is | 98 MiB |
| mimalloc | 128 MiB |
| jemalloc | 69 MiB |
| **glibc with fixed thresholds (256 KiB for `mmap`, 512 KiB for trimming)** | 53 MiB |

Replacing the allocator was the wrong guess: both replacements kept more than the fix did.

The fix is not free, because each large buffer is faulted in again. One agent with 100,000 rows, after ten bulk writes, three
alternating runs on a shared 32-core AMD EPYC VM at a load average of 37:

| | Resident | Rewrite of 100,000 rows over HTTP |
| --- | --- | --- |
| Adaptive thresholds | 75, 71, 71 MiB | 429, 376, 407 ms |
| Fixed thresholds | 27, 27, 27 MiB | 622, 435, 476 ms |

Every server pays the memory all the time, and only bulk writes pay the time, so the thresholds are fixed.

The agent calls `mallopt` through `zroute-sys`. Up to 0.3.0 it set two environment variables and executed itself once, to avoid unsafe code.

## Free pages inside the heaps

The thresholds return only large blocks and the end of a heap. After loading 400,000 rows, `mallinfo2` showed 5 to 6 MiB in
use and 3 to 12 MiB free between live blocks. The agent now calls `malloc_trim` every 10 s, through the table's `unsafe` module.

| 24 agents in one region, 400,000 rows, 500 changes/s, three alternating runs on a busy host | Mean resident, MiB | Largest | CPU, percent |
| --- | --- | --- | --- |
| Before | 64.5, 65.0, 63.5 | 69.9, 70.4, 68.6 | 3.7, 3.9, 4.7 |
| With `malloc_trim` | 58.9, 59.1, 59.0 | 60.0, 60.0, 60.3 | 3.7, 3.8, 4.2 |

Each of these agents wrote 17,000 rows itself, so a node of a large fleet may have less to return. The call locks each heap
while it works on it; that time was not measured.

## Slow readers

**Problem.** A stream copies each owner's rows at one instant. Copies of large owners took permits for 500,000 rows in all, and
held them while the client read. Three watchers of a 249,000-row owner at 100 kB/s therefore blocked every other scan, even for
a tiny app, since that scan also had to pass the large owner. 2,000 stalled watchers took 650 MiB: each held several 64 KiB
chunks in its task, its channel and hyper, and the slots of its queue were not counted.

| Option | Verdict |
| --- | --- |
| A cursor over live rows, with no copy | Not built. It holds nothing, but a listing would no longer have an owner's rows from one instant, and a watch would need deletes before `synced` |
| That cursor with an undo log of changed rows | Not built. It needs a stable order within an owner, and a reader at 100 kB/s would exceed any bound on the log at 2,000 changes/s |
| Spilling copies to a temporary file | Not built. It needs the same bound and eviction, on the disk of the log |
| Eviction of slow holders alone | Not built. 2,000 stalled readers would queue for their turns, and a fast one would wait minutes behind them |
| **A cursor between owners; copies shared by digest; eviction after 2 s of waiting for the client, only under contention** | Chosen. Copies of at most 8 KiB never wait |

A stream now has one 8 KiB chunk, which holds a permit until the socket has accepted it. `TCP_NOTSENT_LOWAT` bounds the
kernel's share. A queue's slots count toward the 64 MiB, and the watcher that has been behind for longest is reset, not the one
with the longest queue, which may be a fast reader in a bulk change. 2,000 stalled watchers take 158 MiB: 64 for the queues, 15
for one copy, and 40 KiB for each connection. A copy of one owner is still as large as its rows, up to about 280 MB.

The first test of the three slow readers passed on the old code too: there the stall timeout ends a holder after 10 s, which
only a timed test would see. It now asserts that no slow watcher was reset.

## Reads of one app

Listings, explanations and snapshots with `app=` now follow the table's app index, one owner at a time. Four owners with 100,000
rows each, an app of two stopped rows, `wrk -t2 -c16`, three alternating runs on a shared 32-core VM at a load average of 72 to 91:

| | Scan of the table | App index and 8 KiB chunks |
| --- | --- | --- |
| Listings a second | 116, 101, 111 | 19,700, 14,600, 19,200 |
| Explanations a second | 117, 93, 100 | 24,000, 22,200, 22,500 |
| Watch snapshot of the app, ms | 18, 15, 22 | 1.0, 0.5, 1.1 |
| Watch snapshot of all rows, ms | 422, 421, 431 | 457, 417, 576 |
| Listing of all rows, ms | 368, 451, 466 | 467, 418, 514 |

The small chunks may cost whole-table streams about 10%, which is within this host's noise. An explanation also passes over the
members once, for `missing_owners`.

With two running rows, listings reach 12,300 to 19,700 a second, but explanations only 64 to 84: the warning about shared
addresses passes over each shown owner, here 200,000 rows. It copies only the rows at those addresses. An index by address would
remove the pass, but cost memory for every row on every node, for a diagnostic request; it was not built.

## Heartbeats

The protocol thread puts the heartbeat into the change feed, so it proves that the thread runs and that every earlier change was
delivered. A timer in the API would prove neither. While the table is stale the `freshness` line repeats instead: now that a client
may half-close, only a write shows that it has gone, and a silent stream would keep its slot.
