# Large transactions as streams, in the order of the trie

## Memory

A replica held a large transaction three times: the parts in its forwarding queues, their concatenation, and the decompressed
changes. It now reads the parts in place, and decompresses them twice, a frame at a time: to validate, and to apply. Nothing is
applied before all is valid. Parts reserve their transaction's size with the first one, out of 96 MiB for all owners. Counting them
as they arrive would let three large transactions stop each other at two thirds. The price: a transaction that finds that budget in use
masks its owner until sync delivers it.

A dead owner's lost state was a snapshot on the heap, cloned and encoded again for each save. It is now a block of the table, written
and read in pieces of 64 KiB. If the table has no space for it, the replica stays ahead and masked, and loses nothing.

| Peak `RssAnon` of a replica, MiB; test profile, one run | `c4e0936` | Now |
| --- | --- | --- |
| One transaction of 58,000 rows with 1 KiB of random metadata | 156 | 54 |
| Two of them at once | Not reached | 80 |
| Lost state of 150,000 such rows | 331 | Under 128 for the save; 14 for the restore |

| Not built | Why |
| --- | --- |
| Finding repeated ids by a 64-bit hash | Two ids of separate transactions could be chosen to collide, and would make every snapshot of their owner invalid. The ids are copied |
| Writing records into the table during validation, and linking them afterwards | One decompression, but a rewrite needs twice its space for good, before admission |
| A hidden second owner for the lost state | Every listing, count and restart would have to skip it |

### The owner, and watches

| Peak `RssAnon`, MiB; test profile, loaded machine | `f625205`, one run | Now, six runs |
| --- | --- | --- |
| The owner of that transaction | 265 | 116 |
| The same as a replacement that repeats 1% of the rows and deletes one | Not measured; 174 with the first design below | 117 |
| A watch's snapshot of 250,000 such rows | 334 | 78 to 93, mostly freed heap of the writes before |
| Their owner returns | Not reached | 39 to 50 |
| 50,000 of them are merged | Not reached | 110 to 114 |
| Their owner is purged | Not reached | 56 to 64 |

The owner now holds two forms at most: the write, which a stalled log needs for replanning, and the compressed transaction. The effect
of each step was not measured by itself.

| Copy | Now |
| --- | --- |
| The body beside the parsed changes | A body of over 48 MiB is parsed through a reader that shrinks it. Smaller ones keep the faster parser, which borrows |
| The sort | Runs end at 32 MiB |
| The plan | A rope of the write's own buffer and of the changes that differ. The first design shared only a plan that equalled its write, but a replacement usually adds a delete |
| The frames, the encoded transaction and the log record | One buffer, which the log thread writes in place |
| The parts | Cut from the end of that buffer, which shrinks |

The feed copies at most 16 MiB of rows for one event, and only hashes the apps of the rest. Watchers of those apps, and of all apps, get
`reset`. That alone would have moved the copy into their snapshots. Snapshots first omitted the rows that had changed before their turn, and
sent the queued changes before `synced`. A listing has no such queue, so both now use [copy-on-write views](#listings).

### Listings

Listings, Prometheus targets, `explain` and `/v1/apps` copied the matching rows of a whole owner, up to 280 MB.

| Option for streams | Verdict |
| --- | --- |
| Send a changed row in its new version | It gives up the promise that an owner's rows are from one instant |
| Break the listing at the first changed row | A busy owner could never be listed |
| Defer only the metadata, as snapshots did | With the longest ids, apps and check paths, the rest is 109 MB |
| **Copy 2 MiB, and pin the other rows by id and version. The store copies a pinned row before it replaces it** | Chosen. Beyond 32 MiB of such rows, the oldest view expires |

`explain` and `/v1/apps` only count and select, so they now do that on the protocol thread in place of the copy.

| Peak `RssAnon` with 250,000 rows of 1 KiB, MiB; test profile, loaded machine, one run | |
| --- | --- |
| Two different listings at once; Prometheus targets | 26; 19 |
| An explanation of 2,000 instances; `/v1/apps` | 16; 13 |
| A listing of 150,000 such rows, which are rewritten until it breaks | 49 |

Pinned rows cost one query for each 16 KiB. A listing of 249,000 short rows took 635 ms in the test profile, against 171 ms in the release
build of 0.1.0, medians of three on a loaded machine. The two were not compared in one profile.

### Rows with checks

| Cost | Now |
| --- | --- |
| The owner adds a result to each check, so the plan shared nothing with the write | The results are inserted into the write's buffer when it is submitted. A wrong prediction costs a copy of that row |
| A task of the runtime for each row, and two hash tables that can be half empty | Two B-trees, and a task only during an attempt |
| That state was created while the write and its compressed form were held | A large transaction's new rows are monitored once it is applied |

Together: 110 MiB for 55,000 rows of 1 KiB with HTTP checks, and 107 MiB for 250,000 short ones. The steps were not measured alone.
Sharing each change up to its health bytes was not built: every reader of a plan expects whole changes in each piece.

Sums of separate budgets can still exceed 128 MiB: an owner that commits a largest transaction while it receives another, while a watcher
lags, or while it runs tens of thousands of checks, each of which takes about 350 bytes plus its id and path.

## Roofline

The testbed leaves about 0.2 core-seconds for each agent. The least for 100,000 rows, by estimate, against the profile of 12 real
agents at `c4e0936` with short rows from one owner, on a loaded machine:

| ms for each agent | Least | `c4e0936` | Now, by estimate |
| --- | --- | --- | --- |
| New pages, at 6 µs each in this virtual machine | 9, for 6 MB of records | 40, for 20 MB | About 11 MB |
| Trie: 4,096 lists | 1 | 45, for 80,000 copies | Each list is written once |
| Records, checksums and the index of ids: one miss a row | 12 | 30 | The same, plus templates |
| Decompression and validation | 8 | 15 | 20 |

The network has a higher floor. 38 agents receive 76 MB, or 91 MB from all owners, which takes 2 s or more through a tunnel of 300 Mbit/s
if every parent is on another host. A run of 900 agents after these changes took 2.08 s from one owner and 3.6 s from all, at a mean CPU
of 6.3 and 7.0% over 4 s against 2.9% in steady state: 0.13 and 0.16 core-seconds. Its slowest region was the largest, which spans hosts.
The cause of the difference between the two shapes was not traced.

## Order

The trie branches on the hash of the id, so each slice of 1,000 rows copied about 900 lists. The first 12 bits of that hash now have no
seed, and the owner sorts each run of over 1,000 upserts of one app by them, routable rows first. Snapshots follow the versions, so they
inherit the order. Chosen ids can share the 12 bits, which adds three levels to their own trie; the other 20 bits keep the seed.

Sorting at each receiver, in windows of 16,000 rows, was not built: it repeats the sort 3,000 times, still copies each list six times,
and records versions out of order. Ids or addresses that count upwards compress worse after the sort. The 900-agent run had 1,464 bytes
a change across regions, against 1,449 at 3,000 agents before.

## Each change's own gain

Medians (ranges) of three alternating rounds on an idle 32-core EPYC virtual machine. Each row includes those above it.

| ns a row in the `receiver` example | One owner | All owners | `POST` of 100,000 rows until the reply, ms, nine runs |
| --- | --- | --- | --- |
| `c4e0936` | 985 (869 to 1,038) | 823 (773 to 831) | 275 (253 to 402) |
| Templates and huge pages | 918 (883 to 929) | 813 (810 to 868) | 274 (255 to 353) |
| Streams | 904 (859 to 1,041) | 794 (782 to 982) | 315 (253 to 374) |
| The owner's sort | **595** (580 to 598) | 825 (787 to 847) | 290 (264 to 394) |
| Borrowed metadata, a parser for IPv6 addresses, an encoder without serde | 583 (565 to 594) | 817 (803 to 862) | 243 (219 to 307) |
| An app is hashed once for each run; a replaced row is not decoded | 574 (572 to 610) | 791 (785 to 796) | 258 (225 to 313) |
| `fc1ccb3` | 586 (566 to 603) | 793 (740 to 808) | 273 (226 to 337) |

| ms to 99% of 38 real agents on 8 cores, in three regions | One owner, short rows | Default rows | All 38 owners, short rows | Default rows |
| --- | --- | --- | --- | --- |
| `c4e0936` | 810 (800 to 1,032) | 846 (800 to 971) | 748 (639 to 789) | 708 (622 to 873) |
| Templates and huge pages | 940 (848 to 1,150) | 963 (917 to 1,015) | 875 (807 to 876) | 914 (765 to 926) |
| Streams | 933 (891 to 952) | 919 (712 to 951) | 978 (905 to 983) | 863 (851 to 959) |
| The owner's sort | 659 (632 to 717) | 629 (589 to 693) | 794 (705 to 851) | 820 (781 to 845) |
| `fc1ccb3` | 694 (679 to 714) | 755 (691 to 780) | 750 (633 to 762) | 748 (734 to 804) |

Only the sort is a clear gain. **A wrong guess:** that streams would save time by touching 9 MB less. The second decompression and the
copied ids take it back. The change from all owners and the write have not become measurably faster. Their profiles are flat: no function
has over 11%, and half of the write is JSON and its request buffer.

| Not kept or not tried | Why |
| --- | --- |
| Inserting a slice's planned rows in one loop | 282 to 246 ms for the write, medians of five on a loaded machine, within ranges of 228 to 363 |
| Growing the table while the parts arrive | Not built. A new huge page took about 8 ms here, up to a fifth of the profile, but a receiver cannot yet tell new rows from rewritten ones |
| Compressing ids and addresses as separate columns | Not built. About 14 bytes a row instead of 19 by estimate, so it is the next step where the network limits |
| Parsing on several threads | Not built |

## Offers to a starting node

A new link is offered the bulk items of the last 2.5 s. A restarted node requested them, 20 to 65 MB, while its catch-up fetched the same rows in
pages. `largest_owner_is_served_merged_and_recovered_within_the_memory_bound` then failed at times. A node now ignores offers until it is ready.

| That test's merge of 100,000 rows, eight copies at once | Peak beside the table, MiB |
| --- | --- |
| Before, in two rounds | 93 to 147; above 128 in 7 of 16 runs |
| After, in one round | 79 to 99 |

In `zroute-sim bulk --nodes 90 --failed-percent 15`, the slowest of some 40 seeds takes 1.37 s before and after (simulated).
