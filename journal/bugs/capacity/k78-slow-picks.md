# K78: picks over 5 ms

**Found** by models that tested the library on real agents.

## Beside stops on a full table: fixed

**Cause.** Without free space a removal rewrites its trie path in place, which restarts every read in progress. A read that was longer than one
removal could not end before the last.

**Fix.** The writer pauses for 1 ms after 512 such removals. Readers map the table read-only, so it cannot ask whether one waits.

| One commit of 217,000 stops; three runs on a busy machine | Longest keyed pick among 1,000 other rows | Commit |
| --- | --- | --- |
| Before | 50 to 265 ms | 0.47 to 0.67 s |
| After | 2.4 to 2.5 ms | 0.99 to 1.13 s |

**Cost.** Such stops take twice as long. A read of over 1 ms can still wait for all of them.

**Test.** `full_table_starves_lookups_of_small_app.py` failed in two of three runs before, and in none of three after.

## A filter or key among 100,000 rows: fixed

**Cause.** Such a pick reads every row of an owner or an app. It waited for memory at each row and each owner, and compared
the metadata of each row.

**Fix.** The scan keeps the filter's result for each template, filters before it scores, and prefetches the words that it will
read, also those of the next owner. The order by key is unchanged.

| Medians of three runs on an idle machine (`--example selection`) | Before | After |
| --- | --- | --- |
| No row matches; 3,000 owners | 7.6 ms | 2.5 ms |
| No row matches; one owner | 7.1 ms | 1.5 ms |
| A key; one owner | 3.3 ms | 1.9 ms |

**Test.** `selective_pick_in_large_app_exceeds_five_ms.py`, whose rows share no metadata, passed 12 of 12 runs on a busy
machine, with 2.3 to 4.1 ms for the filter.

## The same with distinct metadata in each row: fixed

**Cause.** On a slower machine that case took 4.7 to 5.2 ms, and was reopened. The scan was bound by instructions, not by memory: 393 for each row.

**Roofline.** A row of the test is 80 bytes and its entry 8, so a scan touches 1.4 cache lines for each row, and 9 MB. A C loop reads
8 MB in 0.1 ms from the shared cache, and at the rate of main memory (80 MB in 2.7 ms) in 0.3 ms. The new scan is 4 times above the latter.

**Fix.** A scan takes 32 rows at a time, in separate loops: it locates their texts, copies them, and searches the copy once for the
required value with `memchr::memmem`. Only rows that have the value are decoded. The needle has no length byte, since a peer may send
an overlong one. Without a key, one exponential variate replaces the scores of all rejected rows. The file format and the order by key are unchanged.

| One owner's 100,000 rows in trie order. Each line adds to the one above | Instructions for each row: filter; key | Filter, ms | Key, ms |
| --- | --- | --- | --- |
| Before | 393; 219 | 3.84, 3.87, 3.91 | 1.90, 1.90, 2.02 |
| `has_entry` by indexes, and without a branch on a value's last byte | 341; 218 | 2.48, 2.76, 2.33 | 1.92, 1.98, 1.65 |
| Batches in one loop that prefetches, locates and copies; one variate for the rejected rows | Not counted | 2.57, 2.54, 2.47 | 1.87, 1.80, 1.92 |
| The byte search, and prefetches in their own loop (one run) | 174; 161 | 1.70 | 1.53 |
| Locating and copying in separate loops; an integer cutoff for scores | 132; 139 | 1.17, 1.23, 0.72 | 1.19, 1.27, 1.17 |

The runs alternate, at a load average of about 40 on 32 threads. A run is a third faster while its core's second thread is idle. The counts are from callgrind,
which needs `--cfg rustix_use_libc`. One large loop gained nothing: it spilled its state, and took about 115 instructions to copy four words.

| Alternating runs | Before, ms | After, ms |
| --- | --- | --- |
| The fault script, ten runs: filter | 2.33 to 3.89 | 0.75 to 1.23 |
| The same: key | 1.30 to 2.01 | 0.83 to 1.26 |
| A split whose chosen side has one row | 3.4 to 3.6 | 1.1 to 1.2 |
| A filter on rows in random order; of 3,000 owners | 3.8 to 4.8; 5.2 to 5.5 | 1.5 to 1.7; 2.1 to 2.3 |
| A filter on rows that share a template (`--example selection`, one owner, two runs) | 1.7 to 2.0 | 0.54 to 0.56 |
| A filter on eight entries in about 130 bytes, distinct for each row | 9 to 20 | 5.7 |
| `--largest`: filter; key | 10.2 to 11.3; 6.6 to 6.7 | 5.5 to 5.7; 5.6 |
| `--rewrite`: the longest pick | 4.1 to 5.1 | 2.4 to 2.9 |

A keyed pick among 10 rows took 1.4 µs in both of two runs, against 1.1 and 1.2 before. A plain pick runs none of the changed code.

| Rejected | Why |
| --- | --- |
| A fingerprint of the metadata in the entry | Readers of 0.3.0 use all 64 bits |
| A Bloom filter in the header of a list (not built) | Distinct values would nearly fill its 48 bits, and each rewrite of a list would have to read its records |
| Prefetches into the second-level cache; 64 rows ahead | No difference beyond the noise |
| Batches of 16 rows | 1.4 ms instead of 1.2 |
| Copying short lists without a branch on their length | From about 200,000 rows an owner's lists have 4 rows, and the trie takes 46% of the time. It gave 4.1 to 4.5 ms for `--largest`, and 4.5 to 5.0 with a key, which is still no slack |

**Test.** The case is `fixed` again, with its limit and workload unchanged.

**Open.** The time is still linear in the rows and their bytes: `--largest` and long distinct metadata exceed 5 ms, and `--rewrite`, a maximum, has
too little slack. Avoiding that needs an index of metadata in the table and, for keys, another order.
