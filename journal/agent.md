# The agent's threads and memory

## Threads

**Problem.** The protocol must keep its hellos and batches on time while the disk stalls, a client posts 64 MiB, or nobody reads
standard error. Wake-ups are the main CPU cost: 70 to 100 µs each on the development VM, against a budget of 2% of a core.

| Option | Verdict |
| --- | --- |
| Everything as tasks of one multi-threaded runtime, with the state behind a lock | Not built. Any long task or lock holder delays hellos, and work stealing adds wake-ups |
| Everything on one thread | Not built. `fdatasync` and the parse of a large body block for milliseconds to seconds |
| **One synchronous protocol thread that owns the socket, the state machine and the table, and a thread for each thing that can block** | Chosen. An agent without DNS and xDS has 8 threads when idle |

`crates/zroute/src/agent/mod.rs` lists the threads. Other threads reach the protocol thread through two bounded queues: commands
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

Every server pays the memory all the time, and only bulk writes pay the time, so the thresholds are fixed. Setting
`MALLOC_MMAP_THRESHOLD_` and `MALLOC_TRIM_THRESHOLD_` overrides them.

`mallopt` needs unsafe code, which only the table's crate may have. So the agent sets the two variables and executes itself once.

## Free pages inside the heaps

The thresholds return only large blocks and the end of a heap. After loading 400,000 rows, `mallinfo2` showed 5 to 6 MiB in
use and 3 to 12 MiB free between live blocks. The agent now calls `malloc_trim` every 10 s, through the table's `unsafe` module.

| 24 agents in one region, 400,000 rows, 500 changes/s, three alternating runs on a busy host | Mean resident, MiB | Largest | CPU, percent |
| --- | --- | --- | --- |
| Before | 64.5, 65.0, 63.5 | 69.9, 70.4, 68.6 | 3.7, 3.9, 4.7 |
| With `malloc_trim` | 58.9, 59.1, 59.0 | 60.0, 60.0, 60.3 | 3.7, 3.8, 4.2 |

Each of these agents wrote 17,000 rows itself, so a node of a large fleet may have less to return. The call locks each heap
while it works on it; that time was not measured.
