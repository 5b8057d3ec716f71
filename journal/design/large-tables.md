# Restarts, reboots and joins with 5 million rows

With 4 million rows, 0.3.0 restarted in 3.5 s and joined in 15 s. The targets for 5 million are 2 s and 5 s, and for a region's only server twice the time of its bytes.

## Roofline

The table has 680 MB, and its rows take 130 MB on the wire.

| | Limit | Counted as |
| --- | --- | --- |
| Restart | 0.15 s | Two scans of the table at 9.4 GB/s |
| Reboot or join, one thread | 1.5 s | 0.3 µs a row: 0.1 to decompress, 0.1 to zero and write new pages, 0.1 for three overlapped cache misses |
| Join across regions | 1.05 s | 130 MB at 1 Gbit/s |

## Design

**Tries are built once.** A commit of 1,000 rows finds, copies and retires a trie for nearly every row. So an unpublished table stores only records and id indexes, and keeps each row's
pending trie change (24 bytes) in one of 256 partitions. Before the publication, each partition is sorted and its tries are written bottom-up, in steps between which the node reads its socket.
A removal cancels an equal insertion. A kill needs nothing new, since a reopen already indexes records that no trie has.

- Partitions use the hash's low bits. With the high bits, the directory would need its final size before the apps are counted.
- The tries' space is not reserved. The provable bound is 5 words a row against a real 2, and a file that proxies map cannot return the rest. So the load ends early unless the table can still double. If another
  program fills the file system meanwhile, the node drops its largest replicas, which no lookup has seen, and fetches them with ordinary reservations.
- The node's own rows are never deferred, since they cannot be dropped.
- The checkpoint's rewrite waits for the publication.

**A page costs its own rows.** Each page scanned and decoded its whole owner: 14 scans for a join with 250,000 rows an owner, and 56 for a checkpoint. The table now keeps a large owner's offsets
sorted by dot between pages. They are hints, checked against the record map, and later records are added at each commit. A list in the protocol was rejected: a row can move without a new dot, and its page would omit it.

**A restart validates everything, as before, but in batches and on up to 8 threads:** records by ranges of the file, tries by ranges of hashes, and indexes and checksums by owner. Validation in the background would need
a writer that tolerates unchecked tries, and is no longer needed for the target.

**A checkpoint is decoded ahead on up to 6 threads.** One thread with a queue of four frames stood idle while an owner's 50 pages were merged.

**A table image was not built.** It is five times the bytes, and holds the sender's owner indexes, seed, standings and withdrawals. The receiver would have to validate it like a restart, and rewrite it.

## Results

```sh
zroute-stress --agent target/release/zroute --regions iad:11 --readers iad-1 --rows 2500000 --apps 500000 sleep:8 reboot:iad-1 restart:iad-1 join:iad-1
```

| Three alternating runs on 32 virtual EPYC cores, 2.5 million rows | `2f34aeb3` | After |
| --- | --- | --- |
| Restart, s | 3.2, 2.9, 2.5 | 0.72, 0.65, 0.61 |
| Reboot, s | 11.4, 12.8, 10.1 | 3.3, 3.3, 2.6 |
| Rows that the checkpoint had by then, millions | 0.25 | 1.75 to 2 |
| Join, s | 17.9, 14.9, 11.0 | 4.3, 4.4, 3.6 |
| Its `protocol` thread, µs a row | 2.6, 2.5, 2.1 | 1.5, 1.4, 1.2 |
| Reading a checkpoint of 400,000 rows of 3,000 owners on one core, ms | 491, 544, 533 | 565, 492, 394 |

"After" includes the other work on the table's writer and the checkpoint since that commit. The changes above were not timed separately on an idle host. In these runs, every page of a large owner was small within a region; the rule below came later.
**The last row is no gain,** and its second column even omits most of the tries.

| 5 million rows, 22 agents | Two runs before the parallel sort | One after it, with 112 s of stolen CPU time | Target |
| --- | --- | --- | --- |
| Restart, s | 1.17, 1.12 | 1.28 | 2: met |
| Reboot, s | 6.6, 5.0, with 65% and 95% of the rows on disk | 6.0 | 5: **missed** |
| Join, s | 7.5, 6.1 | 10.3, 9.0 | 5: **missed** |
| Join of a region's only server, s | 14.8, 15.1 | Not finished within the run's limit | 2.1: **missed** |

**A join or reboot is bound by one thread,** which is busy for 85% of the time at 1.05 to 1.5 µs a row. On a busy host a join's profile was about 35% storing rows, 20% decompressing and validating, 15% new pages, and 13% tries.
The next steps are decoding replies on other threads, and allocating huge pages directly instead of collapsing small ones. The sender takes about 0.8 µs a row.

**Across regions** the rate rose from 200,000 to 530,000 rows/s in 8 s, and stayed there. That fits the sync channel's start at 4.5 MB/s with a growth of at most 29% a second at 200 ms, and then the window of 12 MiB for each round trip.
Neither was changed: the first protects live traffic, and a window of 28 MiB was not measured.

**Picks are unchanged:** a median of 672 ns on that host, against a target of 300. Two or three dependent cache misses (bucket, list, record) are most of it by estimate, so only a copy of the route in the directory's line can meet it.
Earlier readers would need today's directory beside that, and each change would write both. It was not built.

## What failed

- Pages of 192 KiB for every fetch within a region avoid page faults at both ends, but a starved holder then needs ten times the round trips, which a simulator test showed. They are now used only while 1 MiB of other replies is outstanding.
- I first kept the scan for each page, and only stopped decoding the rows outside it. I expected 8 ns a row. It took 50 ns on a busy host, and was 59% of an agent's profile.
- Batching the restart's cache misses, without threads, reduced its CPU time only from 7.8 to 5.6 s on that host, which was about 2.5 times slower than an idle one.
