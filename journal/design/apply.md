# Applying a received change

**Problem.** Every node applies every change, so this path is the fleet's largest cost. With 3,000 owners a receiver took 6.5 to 10 µs and 17,900
instructions for a transaction of one row, against a target of 2 µs. The benchmark of that time showed 1.5 µs: it had no checkpoint, no tombstones and no plain stops.

`cargo run --release -p zroute-proto --example receiver -- 4` has 3,000 owners with 64 tombstones each, 400,000 rows, the history and the checkpoint's
protocol side. It sends uncompressed items, so about 4,400 of its instructions are flooding and validation. Unless stated, times are thread CPU time on
32 virtual EPYC cores at a load average of 45 to 110, in simultaneous single runs. The machine has no performance counters, so instructions are from Callgrind.

## Roofline

A C program reads 14 lines of four arrays for each of 32 random owners, with cold caches:

| Method | ns for each owner |
| --- | --- |
| One dependent load after the other | 2,250 to 2,720 |
| `prefetcht0` for all, and then the loads | 700 to 900 |
| Independent loads in a short loop | 320 to 410 |
| `prefetcht1` | 135 to 270 |

So a miss costs 160 to 190 ns alone, and 10 to 19 ns in a batch. Huge pages changed none of these. **`prefetcht0` is largely dropped** beyond the first-level
cache's limit of misses, which had silently limited every prefetch loop of the table.

| Cache lines of a change, counted in the code | Lines | Dependent steps, before and after |
| --- | --- | --- |
| The owner: state 10, table entry and fields 3, checkpoint 1, stops 2 | 16 | 8, and 0 |
| The row: index 1, record 2, new record 2, record map 2, template up to 3 | 7 to 10 | 2 to 4 for a stop, and 0 |
| The app: directory 1, list and its copy 2 to 4; about 20 for the large app | 4 to 8 | 0, and 0 |
| A delete: tombstones 2, journal 2 | 4 | 6, and 0 |
| The history and the checkpoint's buffer, in sequence | 4 | |

About 35 overlapped lines are 0.5 µs. The 9,000 instructions that remain after flooding are 1 µs on an idle core, and twice that here. So instructions, not misses, now
separate this path from 2 µs, and no function has over 6% of them.

## Changes

Instructions are for a state change, and times are the functions' samples in the profile before the change. The first build was incremental, which inlines less, so a part
of each fall in instructions is the build's.

| Change | Before | After |
| --- | --- | --- |
| Admission reads no row while an owner has most of its burst | 583 instructions, and 720 ns of misses | 66 |
| One search of the row for the merge rule, the history and the write (`RowSlot`); no search for a template if the text stays; the writer keeps its slice of words | 4,687 | 3,275, with the next row |
| Unrouted rows in sorted leaves of 256, merged from a buffer of a sixteenth of the set, in place of a B-tree | 961, and 590 ns of misses | 652, and 140 ns |
| Tombstones in a ring, encoded as differences, in place of a B-tree | 1,160 ns of a new id or delete | 55 ns |
| The checkpoint's progress in an array, and its record as one copy | 690, and 400 ns | 516, and 55 ns |
| The storage budget computes shares only above a limit; the last writer's watermark is cached | 576 | 405 |
| Stages that prefetch the owner, its tombstones and its journal; one writer is stored inline | About 750 ns | About 320 ns |
| The owners' stops are prefetched | 360 ns | 170 ns |
| All of these | 17,900; 7.4 µs | 13,500; 3.9 µs |
| `prefetcht1` in the writer; readers keep `prefetcht0` | 3.8 to 5.2 µs | 3.5 to 4.8 µs: 2 to 15% less in six cases, and 1% more in one |

Two later changes were not timed alone: an owner's index is sized for its transaction, where growth took 640 of a loaded row's 6,600 instructions, and a label is checked as two
vectors, in 25 to 45 instructions instead of 5 for each byte.

The history now adds 3.6 to 3.8% (`compare-history`).

Three alternating runs on an idle machine of the same kind follow, in µs for each change. The later commit also has other work, such as compact items, which the benchmark
does not send and the leaves do receive. The leaves are two readers of `zroute-stress --regions iad:5,fra:1 --skew 0` with 400,000 rows of three owners.

| | `3a5fddba` | With this entry |
| --- | --- | --- |
| Benchmark, 36 in a turn: rewrites; states; new ids | 3.8 to 3.9; 4.2 to 5.3; 4.1 to 5.1 | 2.0 to 2.2; 2.0 to 2.2; 2.1 to 2.5 |
| 360 in a turn | 3.8 to 4.3; 4.2 to 4.7; 4.5 to 5.8 | 2.3 to 2.6; 2.6 to 2.7; 2.4 to 3.0 |
| A row of a load; of one owner's bulk write; of all owners' | 0.95 to 1.05; 0.60 to 0.66; 0.87 to 0.98 | 0.58 to 0.62; 0.52 to 0.53; 0.58 to 0.63 |
| A leaf's `protocol` thread at 20,000 a second: states; new ids | 6.1 to 12.1; 5.7 to 7.5 | 4.0 to 4.2; 4.1 to 4.4 |
| Its `checkpoint` thread | 0.4 to 1.6 | 0.25 to 0.4 |
| `protocol` at 2,000 a second, from 7 s after the load, % of a core | 10 to 18, while the checkpoint copies it | 1.8 to 2.0; 2.5 to 2.8 |

**A leaf misses the target of 2 µs by a factor of two.** It also decrypts and restores items, and wakes 240 times a second, each time with cold code.

**Gaps.** The missing dots of an owner are listed once for each commit, not for each transaction. The highest version takes a search for each writer, and filling the
oldest gap moves no later range. A change in the middle of a set still moves ranges, at most 512 KiB.

## Checkpoint

| Compressor, for 83 bytes of change and 27 of record | ns | Bytes |
| --- | --- | --- |
| Columns and zstd 1, as before; a leaf's thread just after a load, with its rewrites | 1,800 to 2,500 | About 50 |
| zstd 1 on rows, by the `zstd` program | 620 | 46 |
| zstd −4; −12 | 360; 200 | 64; 70 |
| **zstd −8**; a leaf's thread, with its writes | 340 to 430 | About 70 |

A file was rewritten whenever its changes exceeded its pages, so a load copied and compressed all rows so far at each doubling. A large file is now rewritten only once it exceeds the table,
and within two minutes only at three times that. The price is disk space, and a start that reads up to three times as much after a high rate of changes.

After each merge the checkpoint scanned the owner for a page, which took 10 to 15% of a node that was catching up among 3,000. A snapshot of up to 512 KiB is now appended as it has arrived,
if the file has all that it omits. Its gain was not measured.

## Returning memory

The file never shrank: 54 MiB became 177 after a million inserts and their deletes.

| Option | Verdict |
| --- | --- |
| Truncate the file | An overtaken reader loads any offset, and gets `SIGBUS` |
| Punch holes | The same once the file system is full, and each new reader populates the holes again |
| Build a new table from the rows | It stops the protocol for 0.5 s, on all nodes at once |
| The existing compaction | Each step of 8 KiB restarts all reads, and it moves no directory |
| **Move the last blocks down by copy-on-write, and replace the file by a copy of its beginning** | Built. Only the copy is one step, so it is limited to 256 MiB |

In one run of seven agents with 500 changes a second, the file was back at 56 MiB within 24 s of the last delete, and the slowest change meanwhile took 54 ms. Private memory
was 10 MiB before, 25 at the peak and 18 afterwards, with the history and the replay ring filled. The first version moved nothing: the deleted blocks were still retired, so no space was below the ceiling.

## Not built

| Idea | Why not |
| --- | --- |
| Changing a state in place | A reader that has found a record as running would return the new version, or a draining row. Readers of 0.3.0 cannot be told. It would save about 400 instructions |
| Deltas up to the table | The record is read anyway, for the digest and the history |
| The heap on huge pages | No gain in the C program |
| 56 MiB with 400,000 rows | The table has 40 to 54 MiB, the program's shared text 18, and the heap 10 to 16. Smaller records need a new format for readers |
| A cheaper wake-up | At 2,000 changes a second a leaf wakes 130 times, and takes 1.8% of a core, of which the changes are about 0.6. The kernel has a fifth of its profile, and no other function over 3% |
