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

## What failed

- I first kept the scan for each page, and only stopped decoding the rows outside it. I expected 8 ns a row. It took 50 ns on a busy host, and was 59% of an agent's profile.
- Batching the restart's cache misses, without threads, reduced its CPU time only from 7.8 to 5.6 s on that host, which was about 2.5 times slower than an idle one.
