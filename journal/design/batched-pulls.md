# Fetches of many owners, large joins, and the limits of a fleet

The limits and patches 1, 2 and 5 are in the product. Patches 3, 4 and 6 are in [experiments/batched-pulls](../../experiments/batched-pulls/README.md).

## The heal

The goal was to halve heals and restarts among 10,000 servers. **It is missed.** Requests and replies already share messages, so the cost is the work for each owner.
All figures here are [simulated](simulated-cpu-time.md#baseline), with seeds 0, 1 and 2.

| | Before | Patches 1 to 4 |
| --- | --- | --- |
| Heal of the cut region, s | 6.3, 6.6, 7.0 | 6.6, 6.6, 6.1 |
| Of the other regions, s | 5.7, 6.1, 6.5 | 5.1, 5.8, 4.8 |
| Merge reports within regions, MB | 0.34, 0.39, 0.38 | 0.19, 0.19, 0.20 |
| Copies of a row that enter the cut region | 2.9, 3.8, 5.0 | 3.0, 3.7, 2.0 |
| The busiest node's CPU ms: serving | 305, 211, 330 | 298, 289, 301 |
| Reports | 217, 296, 293 | 196, 168, 199 |
| Requests and refusals | 156, 154, 161 | 156, 145, 164 |
| Merges | 90 | 90 |
| Heartbeats, routed messages and digests | 331, 412, 399 | 371, 440, 359 |

**Roofline.** The busiest node merges each owner once and serves it eight times: 390 ms, or 2 s on a fifth of a core. The last row adds 2 s, less in a shorter heal. So even without any report
or refusal, half of 6.6 s also needs cheaper serving, such as one encoded reply for all children.

**What failed.** With patch 4, an uplink keeps a refused request and answers it after its merge, and nobody reports a merge to its source. I expected that to remove nearly all reports and second requests
from the hub. It still gets 3.5 reports and 11 requests and refusals for each owner. The likely cause, not traced: the saturated hub refuses its children or misses a hello, so they fetch over links that the heal has
left, and report upward. Patch 6 addresses the refusals. Its three runs exceeded their time limit on a busy machine.

The model charges a whole message in one step, while a real fleet would split it. That may exaggerate the missed hellos.

**Not modelled.** Each pass, up to every 10 ms, visits all open fetches. Patch 3 replaces that with a heap of deadlines.

**Restarts** have no baseline. `restart --nodes 200 --rate 100 --failures kill-tenth --emulated-nodes 10000` gave no result in seven minutes on one shared core.

A replacement of the per-owner fetches by pulls of blocks was not built.

## The join of a region's only server

A sender stops at 4 MiB of unconsumed replies, counted before compression. At a round trip of 200 ms that allows 20 MB/s of uncompressed rows at most, whatever the bandwidth. Patch 2 scales the window with the round trip,
up to 12 MiB. Patch 1 encodes the rows of all replies at the end of their message, where they are compressed in columns.

```sh
zroute-stress --agent target/release/zroute --regions iad:17,syd:1 --readers iad-1,syd-1 --rows 4000000 --apps 1000000 --data-directory target/data join:syd-1
```

| Three alternating runs on 32 AMD EPYC cores | `756d8658` | Patches 1 and 2 |
| --- | --- | --- |
| Until all rows, s | 31.4, 30.9, 27.4 | 17.6, 20.1, 19.4 |
| Received, MB | 130 | 105 |
| The `protocol` thread, s | 10.1, 9.3, 8.4 | 7.7, 8.2, 8.4 |

The bytes are the gain of patch 1. The two were not timed separately. Columns save only a fifth here, since a million apps leave a dictionary little to share.

The bytes take 0.84 s at 1 Gbit/s, so both targets, twice that time and 5 s for 5 million rows, are **missed**. The receiver spends 2 µs on a row, and the table alone 1.2 µs. No encoding of rows
reaches 5 s, so that needs an image of the table. The other 11 s are not traced; the channel's initial 4.5 MB/s is a candidate.

## Limits

**Rows.** `max-table-rows` is now 10 million by default. The format's 16.7 million leave 10.07 million open to all owners. Only the admission is tested; no agent has run with that many.

**Members.** A record's header has 14 bits for its owner and no spare one, and the proxies of 0.3.0 read it.

| Option | Result |
| --- | --- |
| A new format for readers | Every proxy must be rebuilt, also in small fleets |
| Two bits above the version, and a wider digit in the trie (patch 5) | A table of up to 16,384 owners keeps its bytes. A larger one sets a bit in the owner table's offset, so earlier readers get an error instead of another owner's liveness. The example proxies of 0.2.0 and 0.3.0 served the last of 16,384 owners, and refused requests with 16,385 |

**Timers** that grow with the members are unchanged: the interval of graph updates, of link records, of fast anti-entropy and of head queries, and the timeout of those. Scaling them alone changed a heal from 1.6 to 2.8 s.

## 30,000 servers

Calculated, by linear extrapolation from 2,000 simulated nodes or from the heal above. No run had this size.

| For each node | 10,000 | 30,000 |
| --- | --- | --- |
| Heartbeats; anti-entropy, kB/s | 31; 8 | 91; 23 |
| State of owners; link map, MB | 7; 6 | 22; 18 |
| One graph update, ms | 1.3 | 4 |
| Received in a cold start, MB | 24 | 72 |
| A cut region's hub in the heal, CPU s | 1.2 to 1.4 | 3.5 to 4 |
| Timeout of a lost head query, s | 10.5 | 30.5 |

So with a whole core for its hubs, a heal of 30,000 servers takes about 4 s of their time. A lost head query and the cold start are then the limits.
