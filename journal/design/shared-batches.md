# One batch for many links

**Problem.** Each live transaction was queued on every link, and each link packed its own queue. A child's batch lacked its own transactions, so no two were equal
and the cache of packs missed. Compression, allocation and copies took 53% of a hub with 43 links.

**Decision.** Links share their batches (patch 1), and those between regions are packed from one datagram on (patch 2). Patch 3 admitted a stop without reading its row.

## Design

A transaction is copied into one buffer for each group of targets: the uplinks, the children, and the links to other regions by their delay in steps of 5 ms.
A flush encodes each buffer once, and the links share its payloads, also for retransmission. A child gets its own transactions back unless the batch has no others.
A link that lacks the credit for a whole batch queues the transactions as before, so priorities and shedding keep their code. Overload therefore still costs one compression for each link.

**Roofline.** A hub needs what a leaf does, 5.3 µs in 0.3.0, plus 0.9 µs for one compression and 1.4 µs to send a whole row to 8 children. So 8 µs needs a leaf
no slower than that, and nearly free links to other regions.

## Measurements

An idle machine with 32 virtual EPYC cores, three runs each, as ranges. Only rows of one series alternated. All builds are without LTO, but for the first row.

```sh
zroute-stress --agent zroute --regions iad:10,rest:1 --rows 100000 --skew 0 --readers iad-1,iad-6,iad-10 --report iad-6,iad-1 sleep:2 rate:20000:3
zroute-lab run --lookup-rate 1000 --seed 7311 --nodes 56 --regions iad,sjc,gru,fra,sin,nrt,syd --phase steady:duration=3 --phase steady:duration=3,rate=20000
```

Series C has the seed 7312, `sleep:3`, and 4 s more at 2,000/s before its measured phases. The hub and the leaf are their `protocol` threads.

| Series | Build | Hub, µs | Leaf, µs | CPU at 2,000/s, % | At 20,000/s | Bytes across regions there | Resident at 2,000/s, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | `989613b5` with LTO | 19.7 to 21.2 | 5.3 to 5.7 | 5.1 to 5.3 | 24.7 to 25.0 | 847 to 853 | 69 |
| B | `989613b5` | 20.4 to 20.7 | 5.2 to 5.5 | 5.5 to 5.7 | 25.7 to 26.0 | 845 to 855 | 70 to 78 |
| A | `69dd22a8`, with the history | 21.8 to 22.3 | 6.5 to 6.6 | 5.8 to 6.3 | 28.8 to 29.7 | 835 to 845 | 82 |
| B | The checkpoint and patch 1 | 17.5 to 17.9 | 7.5 to 7.8 | 14.7 to 15.2 | 30.7 to 31.1 | 862 to 866 | 85 |
| C | The same | 17.8 to 18.9 | 7.8 to 8.3 | 6.0 to 6.6 | 31.7 to 34.7 | 864 to 905 | 85 |
| C | And patches 2 and 3 | 18.9 to 19.1 | 7.3 to 7.4 | 6.2 to 6.4 | 30.6 to 32.5 | 679 to 692 | 85 |

- **Patch 1 was not timed against its parent.** The checkpoint arrived between the series. The hub's excess over the leaf fell from 15.4 µs to 10.
- Patches 2 and 3 were timed together. Only the second changes bytes, and only the third changes what a leaf executes.
- **Release 0.4.0 costs more than these patches save.** The mean CPU at 20,000/s is about a fifth above that of 0.3.0. The `checkpoint` thread adds 1.5 to 1.7 µs a change to every node. In one run of debug builds, the
  `history` thread took about 22 µs for each of an owner's own changes, and the history 2.7 MiB. The rest of the memory is not traced.
- The 15% in series B lasts about 4 s after the rows are loaded: series C had 12 to 14% in those, and then 6%. That matches the checkpoint's pace of 10 µs a row.

### Batch timers

| Series C, all patches, 2,000/s | p99, ms | Over the floor of 140.5 | CPU, % |
| --- | --- | --- | --- |
| Default | 153.5 to 154.2 | 1.09 to 1.10 | 6.2 to 6.4 |
| `tree_flush_us=2000` | 146.2 to 146.8 | 1.04 | 6.8 to 7.2 |

That meets 1.06, but for 10% more CPU time, so the default stays. Try 5,000 next.

## Wrong guesses

- That 0.4.0 was 17% slower, from series A. `release` has lost its LTO since 0.3.0, which explains 4 of those points.
- That the hub would come near 8 µs. What remains has not been profiled. This hub still sends 470 bytes a change, and receives on 34 links.

## Not built

[Compact items](compact-items.md) came later. Load above capacity was not measured. All sizes below are estimates.

| Option | What is known |
| --- | --- |
| Relays forward a received pack | It saves the 0.9 µs of one compression below the hubs, and only for a batch to which the relay has added nothing |
| Deltas from the owner to all nodes | A node without the earlier row can neither validate nor apply a stop. A fetch makes the stop wait, and a withdrawal masks a healthy owner after one lost packet |
| Deltas for one hop | The receiver restores the transaction from its table, and on a wrong checksum asks the link for it whole, like a lost datagram. Validation and application stay unchanged. Each delta needs its own checksum, since a second copy can arrive after a later change. The owner should allow one only for a row that is some seconds old. About 35 bytes a change in batches of 14, against 57 now: 490 across regions, not 400 |
