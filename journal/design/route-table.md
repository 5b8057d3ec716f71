# The route table

## Problem

Proxies in other processes need a weighted pick in well under a microsecond, from a table whose writer may be paused or
killed at any instruction. The same structure is the agent's row store, so it must fit in about 40 MiB at 400,000 rows,
and a change may cost only a part of the agent's 10 µs. One app has 100,000 instances and most have one or two.

## Structure

These options were compared on paper. Only the last was built.

| Option | Fault |
| --- | --- |
| A sequence lock for each app, updated in place | A writer that is paused inside an update blocks that app's readers, and a killed one blocks them for good |
| Two copies of the table (left-right) | Twice the memory, and the writer waits for readers |
| Epochs or hazard pointers | Readers must write to shared memory, and a paused reader stops reclamation |
| One immutable array for each app and region | A change to the large app copies 23 kB on average, and a dead server's rows are filtered one by one |
| Copy-on-write tries, with blocks reused in FIFO order and one published count that readers validate | A reader can be overtaken and must retry; every write goes to cold memory |

## Roofline

A pointer-chasing C program on the development machine (AMD EPYC virtual machine, shared), over 64 MiB of 4 KiB pages:

| Access | Time |
| --- | --- |
| Dependent load, back to back | 225 ns |
| Independent loads | 13 ns each |
| Dependent load after a 20 µs pause | 420 ns; 270 ns with huge pages |

**A pick** makes three dependent misses: bucket, list, record. The owner's name overlaps with the record. At 50,000 calls/s
the benchmark's control takes 1.1 µs for three, and a pick 0.8 to 1.1 µs. The target of 200 ns is less than one miss
here, so no layout meets it for an app that is not cached. Storing records in the directory would approach one miss, but
their size varies up to 4 kB and empty slots would break the memory target. It was not tried.

**A change** to a small app touches eight pages that are cold after a 10 ms sleep: the owner's entry, its index's control
bytes and slot, the old record, the new record, the bucket, the old list and the new list. The large app, a quarter of
the changes, adds about five. That is nine cache and TLB misses in a dependent chain of seven: 3 to 4 µs when one
change is applied alone. In a batch of 20 the chain is paid once, so a change should cost its warm time (about 0.7 µs)
plus nine overlapped misses. At an assumed 100 ns each, since the page tables are cold too, that is 1.6 µs. The machine
has no performance counters, so these counts come from the code.

## The writer inside an agent

`perf record` of the protocol threads of `zroute-lab run --nodes 36 --regions iad`, at 400,000 rows and 2,000 changes/s, both
builds side by side on a busy host, one run: the table's functions took 3.0 µs for each change before the changes
below, and 2.2 µs after. With 12 nodes, whose batches are smaller, they took 5.3 and 5.8 µs in two separate runs under
different host load: no gain.

The first profile had a surprise: 27% of the table's time was on the allocator's prefetch of the block four allocations
ahead. The guess had been that a prefetch is free. It evidently does not retire until its page walk ends, so a lone
prefetch in long code only moves the stall. Misses overlap when a short loop issues them. A commit now predicts the size
of each node that it will write and prefetches those blocks together.

Each technique's own gain: the benchmark with that one removed, all builds at the same time, median (range) of five runs at
400,000 rows. The host was overloaded (load average 65 to 90), so only differences beyond the ranges count.

| Build | 20 changes every 10 ms, µs each | 100,000 rows of small apps, ms |
| --- | --- | --- |
| Everything | 6.2 (5.6 to 6.5) | 83 (64 to 110) |
| Without the prefetch of rows | 8.3 (7.4 to 10.9) | 187 (165 to 210) |
| Without the prefetch of trie paths | 7.4 (7.0 to 8.2) | 141 (126 to 165) |
| Without the prefetch of new blocks | 6.4 (5.4 to 8.3) | 143 (116 to 186) |
| Without the cache of blocks by size | 6.3 (5.8 to 9.2) | 113 (100 to 131) |
| Always comparing the app's name (8% of the first profile) | 6.2 (5.3 to 7.6) | 90 (70 to 111) |
| The previous version, prefetching four blocks ahead | 6.7 (6.3 to 8.4) | 100 (73 to 157) |

At a load average of 17, the previous version took 4.4 to 4.9 µs and this one 3.8 to 4.2. A commit of one row did not
improve: 8 µs in both. Prefetching the blocks once for each commit, not once for each trie level, made no measurable
difference. Reading a row once instead of twice in `Replica::apply_change`, and prefetching in merges, were not measured alone.

What is left above the roofline: about half of the table's time in the agent is still in the prefetch loops, that is in misses,
and the largest part of that is the recycled blocks, which delayed reuse always leaves cold.

## Switching to a restarted agent's table

A fault test saw the one pick that switches tables sleep for 6 to 35 ms. That pick opened and mapped the new file and
started a thread to unmap the old one. Each of these waits for the process's address space lock. Serving from the old
table until another thread has switched would be simple, but could route to an instance whose stop the new agent has
already reported. So the agent links its table under a staging name when it starts, and a thread of the reader maps and
populates it. The pick still confirms by `stat` that this file is now at the path, and then swaps a pointer.

| Time of the switching pick, median (maximum) of 15, 400,000 rows | Before | After |
| --- | --- | --- |
| No other mappings | 286 µs (488 µs) | 23 µs (94 µs) |
| Another thread maps, populates and unmaps a table in a loop | 7.8 ms (27 ms) | 25 µs (33 µs) |

If the agent is ready before the reader's thread has run, the pick maps the file itself.

## Huge pages

| Variant, three runs on a busy host | 1 row a commit | 20 rows a commit |
| --- | --- | --- |
| 4 KiB pages | 7.9 to 8.3 µs | 3.5 to 3.9 µs |
| `MADV_COLLAPSE` on each new 2 MiB, in an aligned mapping | 4.9 to 5.5 µs | 3.3 to 3.5 µs |

Each collapse took 1 to 12 ms on the writer's thread, and it locks pages that a lookup may need, so it was dropped. A tmpfs
mounted with `huge=always` gained as much in two runs (5.0 and 5.5 µs against 7.8), with no code, and the manual describes that.

It was built later in another form. The writer collapses 2 MiB just before it puts the first block there, so no lookup can need
those pages. A collapse took 1.7 to 3.7 ms at a load average of 130, and replaces 512 page faults. Readers must align their mapping
too, or they map the huge page as small ones. It costs 1 MiB of resident memory on average. Alone, on a busy host, it took a flat
pick's median from 1,061 and 1,332 ns to 781 and 891. With the templates below, on an idle 32-core machine, median (range) of three
alternating runs:

| `--example benchmark`, 400,000 rows | `c4e0936` | Huge pages and templates |
| --- | --- | --- |
| Flat pick at 50,000/s, median, ns | 761 (621 to 792) | 501 (451 to 541) |
| The same in a bulk write | 782 (691 to 832) | 551 (421 to 611) |
| Skewed pick | 701 (481 to 722) | 471 (452 to 521) |
| Loading all rows, ms | 262 (259 to 281) | 304 (297 to 312) |
| Rewriting 100,000 rows of the large app, ms | 36.0 (33.6 to 36.4) | 35.8 (31.0 to 35.9) |
| The same for small apps | 45.7 (43.7 to 50.0) | 48.1 (42.5 to 51.5) |
| One change of 20 in a commit, µs | 1.57 (1.48 to 1.77) | 2.06 (1.60 to 2.06) |

## Memory

With the lab's rows the mapped table is 37.0 to 37.5 MiB. By calculation, records are 30.5 MiB of it, tries 3.2, the
directory 1.6 and retained blocks 1.9. At 3,000 owners the private indexes add 4.5 MiB, so the aim of 40 MiB is missed by 2.

| Idea, not built | Why not |
| --- | --- |
| Pack the record's fixed fields | They need 36 bytes instead of 40, and the lab's row still pads to 80 |
| Store an app's name once | Up to 3 MiB, for a fourth miss in most picks |
| An index of arbitrary capacity; 133 rows now take 256 slots | About 1.5 MiB, for a hash table of our own in place of hashbrown |

## Templates

The lab's rows grew to look like real ones, and the table became two thirds of an agent's memory. These are the bytes for each row
of a copy of a lab agent's table, with 396,668 rows in 97,072 apps, after 15 s of 2,000 changes/s:

| Part | Without templates | With |
| --- | --- | --- |
| Fixed fields: 16 of them are the IPv6 address, 8 the version and 4 the checksum | 40 | 40 |
| ID | 14 | 14 |
| App name, metadata and padding | 50.9 | 20.5 |
| Templates (11,317, for 60% of the rows) and their table | | 1.8 |
| Tries | 9.0 | 9.0 |
| Directory | 4.4 | 4.4 |
| Retained and free blocks, and the owner table | 4.9 | 4.9 |
| Record map | 2.1 | 1.7 |
| Private, calculated: ID index, 6.4 to 8; unrouted rows, 2.1; free block boundaries, 1.5; template index and counts | 11 | 12.5 |
| Sum | 136 | 109 |

The first column is the same table with each template expanded. With 8 agents of each build side by side, the resident part of the file
fell from 48.7 to 39.5 MiB and the agent from 73.7 to 64.5 MiB, huge pages included. Their CPU was 10.2% and 10.4% of a core, on a
saturated host. The file is 5 MiB longer than its last block, and that reserved space is memory too, though not resident in the agent.

A record that repeats another's app and metadata refers to a template with both, by an index that fits in its header's length fields.

| Design | Verdict |
| --- | --- |
| Every app's name once | Saves 4 MiB by calculation: two thirds of the apps have one row, which pays for a reference and a fourth miss |
| A template for every row | The same fault |
| A template once the app's trie has a list | Misses a new app's first commit, and costs 24 bytes a row if each has its own metadata |
| A template once three different rows have had the text | Built. A lossy table of 0.5 MiB finds both templates and candidates with one miss |
| An offset in the record instead of an index | Saves a miss, but a compaction could not move the template |
| Names in 6 bits a character, hexadecimal IDs in 4 | 3.5 and 2.7 MiB before templates, but a `Row` could no longer borrow its text. Not built |

The first version made bulk writes 11 to 48% slower, and the profile had most of that on the load of the index's bucket. The wrong guess
was that 0.5 MiB stays cached during a bulk write. Batches now prefetch the bucket, slot, count and template. A small commit still
pays about 0.4 µs for each change.

Budgets count the unshared size. They admit a rewrite that adds no bytes, so an owner could otherwise store many rows with equal
metadata and then make it distinct.

The target of 48 MiB for an agent leaves the table 23 MiB, or 60 bytes a row with every index. The fixed fields and the ID take 54.

## Review against the memory model and mmap

The validation is the fence form of a sequence lock: the writer stores the reclaimed count, issues a release fence and
then overwrites; the reader loads, issues an acquire fence and then loads the count. All shared accesses are atomic, and
those on the read-only mapping are relaxed 64-bit loads, which Rust permits. The fences were right. They have run only on
x86-64, where they compile to nothing. The review found three other faults, each now with a test that failed first:

| Fault | Fix |
| --- | --- |
| A read that began before the owner table grew kept the old copy. It could see an owner as routable together with rows committed after that owner was masked | Growth makes every read in progress retry |
| A thread that lost the race to install a new table used the winner's, even if that had been replaced too | It checks the path again |
| An empty staging file made every publication fail | It is removed |

Truncation by another program still raises `SIGBUS`. Only a memfd can be sealed against it, and a memfd has no path that
outlives the agent. A boot ID in the header would expose a file from before a reboot, but some container runtimes
replace the boot ID. Both are stated as requirements instead.

A second reading, of the writer's later block cache, directory growth and owner reservation, found no fault. They publish and
reclaim through the same calls, and use no new `madvise` or mapping.

## Planted faults

| Fault | Stress test, with pauses and kills | Other test |
| --- | --- | --- |
| Readers do not validate | Fails in 1.5 s | |
| A commit publishes an app in parts | Fails in 0.2 s | |
| A grown directory is published before it is filled | Fails in 0.1 s | |
| A replaced table is not marked | Fails in 0.5 s | |
| Readers accept an owner that became routable during the read | Fails in 0.2 s | |
| Reuse of an owner index does not invalidate reads | **Passes** | `read_is_repeated_if_an_owner_index_was_reused` |
| A slot is emptied just before it is replaced | **Passes** | `table_is_valid_after_every_store` |

Random signals do not find a window of two adjacent stores. The last test was added for that: it reads every app after
each single store of the writer.

## Incomplete tables

A lookup that finds no live route makes a second pass over the same root for last known owners. A fresh empty answer is a
claim about every owner at once, so these designs failed on paper:

| Design | Counterexample |
| --- | --- |
| Store an owner's state, then advance the sequence, as before | A writer that is paused between the two leaves an owner neither routable nor last known for a read of the old sequence |
| Validate only the sequence that follows the store | A read takes the old root; a commit moves the app to a live owner; the old owner is hidden; the read finds nothing |
| A header word for "rows missing", loaded after the rows | A read finds no app; the rows are committed; the word is cleared |

The sequence now rises before and after each change of visibility, its low bit says that rows are missing, and a read without
a live route is repeated if it moved. The rules apply to what a call selects, not to the whole app: otherwise a lookup of
one region, or `pick_next` after the live routes, would give a fresh empty answer that the node does not know.

## Stops without space

A stop copies a trie path. A fixed reserve does not cover any number of them: the copies come from the reserve, and the freed
nodes are small holes between records that stay. So when a commit's removals do not fit, each moves readers to a temporary
copy of its path, rewrites the path in its own blocks, where it always fits, and moves readers back. That uses 16 KiB at most
and returns all of it. A tombstone that readers check was rejected, since the weights above it would be wrong.

## Compaction

A reservation counts only on free blocks above 16 KiB, since any record or node fits in those. So after a third of a full table's
rows were deleted here and there, no larger write could be reserved, and with reopening a restart no longer cured that. A failed
reservation now starts a sweep, in steps of 8 KiB from `run_maintenance`, that moves blocks out of the way of one growing free block.
Moving rows by ordinary commits was rejected on paper: each copies a list of up to 416 bytes to move 80, and so uses contiguous space
faster than the sweep gains it. The sweep changes the one link to a block in place, and a bit in node headers makes the heap walkable.

## Reopening

| Way to find the rows | Verdict |
| --- | --- |
| The tries alone | They lack stopped and withdrawn rows |
| A second trie for those | A withdrawal would need space, and a row would move between two tries in two stores |
| The ID index in the file | Its growth needs reserved space, for owners that `reserve` is not told |
| Walking the heap | Splitting and coalescing take several stores, so it cannot be walked after a kill |
| A bitmap of current records, at the end of the file | Built: 1.6% of the file and two stores for each change |

A change updates the bitmap before its commit touches a trie, so after a kill the two differ by exactly the uncommitted changes,
which the successor commits. The tries are validated and kept, since rebuilding them under readers needs space for both.
`kill_after_any_store_loses_nothing` reopens a copy after every store, and `damage_to_any_word_is_refused_or_harmless`
changes every word. The model test found the one fault: validation assumed region names in index order, and they were in rank order.

The bitmap and the owners' saved words took the reference table to 44.7 MiB, past its test's 44. The ID index became a table of
our own with any number of buckets, which brought the memory after loading back to 41.0 MiB (41.1 before).

If the old table is unusable and leaves no space, the new one overwrites it. Punching holes in it was rejected: a reader that
touches a hole on a full tmpfs gets `SIGBUS`. A deleted file is restored by a copy, because Linux cannot link it again.

### Cost

Formats 1 and 2 in one process, alternating every 1,000 calls or every commit, 400,000 rows. Each cell is the median in ns,
old / new, of one of three runs at a load average of about 50.

| Case | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `pick`, cached app of one | 118 / 120 | 119 / 121 | 108 / 109 |
| `pick`, cached app of two | 153 / 158 | 155 / 157 | 130 / 131 |
| `pick`, app of 100,000 | 340 / 312 | 346 / 326 | 247 / 218 |
| `pick`, flat | 945 / 960 | 872 / 897 | 812 / 754 |
| `lookup_into`, cached app of one | 169 / 179 | 168 / 179 | 148 / 166 |
| A change, one in a commit | 2,994 / 2,874 | 2,453 / 2,354 | 2,985 / 2,624 |
| A change, 20 in a commit | 1,004 / 984 | 947 / 937 | 970 / 915 |
| The same, half of them stops | 1,006 / 1,359 | 951 / 1,291 | 926 / 1,164 |

Two first versions were slower. Passing the pick as a closure to both passes cost 11 to 15 ns. Without prefetches of the index's
bucket and of the new record's bitmap word, a change in a commit of 20 cost 160 ns more. Stops pay for the B-tree of
unrouted rows, which lists an app's rows in any state at about 36 bytes for each such row.

## One miss for a pick

Not built. The record must then be found from the app's hash alone. A commit needs a second place for the new copy, and reuse
is delayed, so buckets that hold records of varying size would be about half empty, against a memory target that is already
missed. Two record offsets in one directory slot would save the list's miss for apps of two instances, a fifth of the misses
of a flat pick, but leave too few bits for the hash.

A second look found no better design, so a pick still makes two misses for an app of one and three for a list. Huge pages shortened each.

| Design | Why not |
| --- | --- |
| Cells of 128 bytes in the directory for apps of one | 3.4 MiB more at 75% load, before the second cell that a commit needs |
| Allocating a record near an address that its app's hash gives, and prefetching there | The heap is 95% full, so no free block is near |
| A reader's private map from hash to record, as a prefetch hint | That map is as cold as the directory |
| Record offsets of two-instance apps as hints in a bucket's empty slots | 15% of the lab's apps save one of three misses: 6% of a flat pick |

A record with a template costs a pick two more loads for the app's name. Only apps of three or more have one, a tenth of all.
