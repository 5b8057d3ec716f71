# Who delays a lookup

On virtual machines, some lookups take over 5 ms even when nothing is written. At 3,000 nodes, 554 of 14.8 billion calls did,
87 of them in the idle phase. The idle phase still makes lookups, so it could not clear the table. HTTP and DNS lookups
reached 12 ms during bulk writes, in a benchmark whose 23 agents kept the machine busy.

## A control for shared memory

| Option | Cost | Outcome |
| --- | --- | --- |
| A thread that only reads the clock | A core | Not built: it neither sleeps nor wakes as the lookup threads do, and steal depends on that |
| After each lookup, a section that spins equally long | As much again as the lookups, 2 cores for 30 tables | Built as `--pad-control`, off by default |
| Time the check of each answer, and scale by the ratio of the lengths | One clock read for each lookup | The default |

The scaling assumes that the host interrupts code in proportion to its length. Three runs on a saturated 32-core machine
tested that with the sections over 5 ms, nearly all of which were waits for a core:

| Mean ns, lookup / control | Over 5 ms, lookup / control | Expected from the control |
| --- | --- | --- |
| 1,835 / 177 | 91 / 9 | 93 |
| 2,717 / 161 | 436 / 19 | 321 |
| 3,457 / 183 | 293 / 16 | 302 |

The first run had one stall, with no sleep, page fault or retry in its batch. The guess that lookups fault on a grown
mapping was not confirmed: these runs and nine on a quiet machine, three of them with floods, had no page fault and no retry in any lookup. Nor did the bulk
changes of [the fault figures](fault-figures-0.1.0.md#slow-lookups), which grow the table; a restart causes about one fault.
With `--pad-control` on a saturated machine, 31 lookups and 37 controls of 19 million took over 5 ms.

## The cost of the driver

30 tables at 50,000 lookups/s each took 3.2 cores in the lookup threads. The guess was that checking and bookkeeping took
half. `perf` showed 2.2 cores inside `Reader::pick`, nearly all on the first load of a directory slot or a record: 30 tables of
38 MB miss every cache and the TLB. Wake-ups took 0.2 cores and the checks 0.4.

Loading all of a tick's expected versions before checking them cut the check itself from 10% of the lab's samples to 3%, but the
loads and the control's clock reads took that back: 3.9 cores before and 3.8 after, in one run each on a busy machine. So the
control is free, and the driver is no cheaper. Only a lower `--lookup-rate` frees cores for the agents.

## HTTP and DNS

DNS had its own threads. HTTP lookups shared two threads with every other request. Large bodies were already parsed in a
pool, but those threads still copied request bodies, wrote listings and watch streams, and parsed writes of up to 16 KiB.
Now a connection starts on the lookup threads and moves to a second runtime with its first other request.

`zroute-proxy-lab isolation --seconds 5`, on a quiet 32-core virtual machine, alternately before and after that change. Each
cell has three runs of 100,000 HTTP lookups.

| Load | Over 5 ms, before | After | Control, before | After | Maximum in ms, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| The first bulk writes | 530, 861, 479 | 450, 453, 852 | 359, 167, 303 | 156, 86, 146 | 8, 21, 13 | 7, 8, 13 |
| Bulk writes and 16 watches | 1,325, 896, 1,127 | 184, 410, 148 | 76, 115, 93 | 41, 100, 135 | 13, 14, 14 | 7, 9, 6 |
| Bulk writes and 16 listings | 15, 21, 73 | 91, 128, 297 | 28, 119, 65 | 198, 57, 84 | 5, 6, 6 | 7, 6, 9 |
| Small writes on 64 connections | 1, 239, 20 | 63, 134, 0 | 28, 10, 9 | 86, 0, 0 | 6, 8, 6 | 7, 6, 5 |

Watches were the one clear cause. The median during small writes also fell, from 72 to 99 µs to 59 to 62. The count during
listings rose, to about twice the control's; the cause is not known. Parsing the 100,000 rows, the first suspect, showed no effect.

What remains ends near 7 ms, for the control as well. That is the kernel's time slice of 3 ms plus a timer tick of 4 ms, as when
a woken thread is queued behind a busy one although other cores are idle.

- **Wrong guess: the polling generator.** Cores of their own for the generators removed most late lookups without load, and none with it.
- **A short time slice** of 0.2 ms for the lookup threads, set from outside with `sched_setattr`, lets them preempt (Linux 6.12). During
  watches, listings and small writes, 15 of 18 cells then had no late lookup and a maximum of 2 to 4.4 ms; 2 of the control's 18 had none.
  It did not help during the first bulk writes. It is not in the agent, because neither rustix nor nix wraps the call and only
  `zroute-table` may have unsafe code. It was built later; see below.
- **The first bulk writes** of a run reach 30 ms in some runs, and later ones 9 ms. The generator, alone on its core, then stalls for up
  to 18 ms too. A virtual machine's first access to new memory would explain both; that was not tested.

## One agent on cores of its own

`zroute-proxy-lab isolation` now confines the measured agent to 4 cores, and sends it 50,000 lookups/s through each of shared memory,
HTTP and DNS at once. Every generator and control server has a core. The figures are from an idle 32-core virtual machine with Linux 6.18.

The first suspect, the time slice, was half of the cause. One DNS thread answers 62,000 queries/s, so at 50,000 it needs most of a
core. A short slice lets it start at once beside a busy thread, but it still gets half of that core, and its queue grows until the
kernel moves one of them. Lookups over 5 ms, of 200,000 in each of three alternating runs:

| Load | HTTP, before | Short slice | DNS, before | Short slice |
| --- | --- | --- | --- | --- |
| Bulk writes from a peer | 367, 255, 127 | 0, 0, 0 | 2,224, 321, 620 | 1,124, 0, 0 |
| The same and malformed writes | 3,499, 6,873, 1,392 | 1, 1,838, 0 | 8,508, 24,648, 15,942 | 3,794, 24,881, 349 |
| Local bulk writes and 16 watches | 14,151, 11,271, 7,088 | 2,812, 5,520, 4,391 | 93,421, 32,653, 61,124 | 45,485, 51,582, 19,660 |

Then four variants, all with the short slice. Each cell is the sum over peer, malformed and local bulk writes, of 450,000 lookups:

| Nice value, UDP threads | HTTP | DNS |
| --- | --- | --- |
| -10, 1 | 416, 61, 20,711 | 2,713, 8,021, 8,784 |
| -20, 1 | 0, 144, 1,596 | 1,764, 2,224, 4,571 |
| 0, 2 | 4,709, 2,846, 1,029 | 1, 135, 17 |
| -10, 2 | 8,571, 0, 246 | 0, 0, 3,639 |

The guess that priority alone would cure DNS was wrong; a second thread on the same socket nearly did, because it takes the queries
while the first waits. The agent has two, with a nice value of -5. A lower one would leave the protocol under 3% of a single core during
a flood of lookups. Raising the other threads' nice value needs no privilege, but would delay writes on a host that other programs load.

### Result

`zroute-proxy-lab isolation --seconds 4 --agent-cores N`. Each cell is the lookups over 5 ms and the maximum in ms.

| Cores | Loads | Lookups in a cell | Shared memory | Control | HTTP | Control | DNS | Control |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | All seven, three runs | 4.2 million | 0; 0.5 | 0; 0.6 | 126; 8.6 | 830; 9.5 | 0; 4.6 | 3,117; 13 |
| 4 | None, six runs | 1.2 million | 0; 0.6 | 0; 0.3 | 14,243; 24 | 5,783; 16 | 160; 6.6 | 0; 1.3 |
| 4 | A peer's bulk writes, without and with malformed ones | 2.4 million | 0; 0.4 | 0; 0.4 | 10,032; 13 | 1,098; 14 | 8; 5.7 | 1,716; 11 |
| 4 | Local bulk writes and 16 watches | 1.2 million | 0; 0.3 | 0; 0.4 | 119,407; 127 | 0; 1.7 | 31,739; 71 | 408; 8.9 |

Shared memory meets the 5 ms. Its p99.99 from the scheduled time was 44 to 251 µs with 8 cores, and that of a loop without a lookup 42 to
369 µs, so this machine cannot show the 50 µs. DNS meets the 5 ms with 8 cores. HTTP does not, and neither does a server of constant bytes
on a core of its own, though a spinning thread never stalled that long. The likely cause is that the host wakes an idle virtual core late.
With 4 cores the two interfaces, the apply and the watches need more CPU than there is, and those misses are the agent's.

### Failed: every HTTP thread waits in one epoll instance

In a tokio runtime one worker polls, which looked like the single DNS thread. So the lookup threads were rewritten to wait in one epoll
instance with one-shot events, and to take one connection each. With 4 cores, 40,243, 27,658 and 91,186 of 1.4 million HTTP lookups were
late, against 30,771, 53,387 and 24,317 with tokio in alternating runs. With 8 cores it was 11,000 to 21,000. One run fell 93 ms behind
without any load, which suggests that an `epoll_wait` and an `epoll_ctl` for each request cost the capacity to catch up. It was dropped.
Next, measure how busy the HTTP generator's one thread is at 50,000/s, since it may be part of the tail.
