# Random relays or standby links

All figures here are simulated, unless they cite another page.

## Problem

A region depends on two hubs, and replacing them takes [over 2 s](flooding.md#both-hubs-of-a-region-fail). The target under a
failure is a p99 of 500 ms among the running nodes and a maximum of 1.5 s. With 10% of all nodes killed it is a p99 of 1.5 times the
floor, 212 ms. Standby links keep the hubs and bridge that time. Random relays have no hubs.

## Decision

Keep hubs with standby links. Both designs meet the targets for a failure in one region, and relays have the lower maximum there.
But every node would need a session with every other node, which decides it. Two relays are also slower when 10% of the nodes die,
until those deaths are known.

| | Hubs with standby links | 2 relays, one tree | 2 relays, two trees | 3 relays, three trees |
| --- | --- | --- | --- | --- |
| Steady p99 / maximum, ms | 155 / 164 | 165 / 174 | 164 / 173 | 163 / 173 |
| Four failures in one region: p99, ms | 160 to 200 (a) | 165 to 184 | 164 to 185 | 164 to 185 |
| Their maximum, ms | 220 to 350 (a) | 198 to 214 | 171 to 214 | 173 to 214 |
| 10% killed: p99 / maximum, ms | 158 / 174 (a) | **262 to 268** / 462 to 550 | **215 to 247** / 331 to 423 | 165 / 268 |
| Cross-region kB per change; the target is 15 | 11.5 | 10.8 | 10.8 | **16.1** |
| Packets/s, mean / busiest node | 541 / 9,472 | 461 / 1,892 | 797 / 1,984 | 1,185 / 2,831 |
| Wake-ups/s, mean / busiest node | 42 to 83 for batches / up to 500 (b) | 61 / 311 | 61 / 305 | 65 / 405 |
| Sessions of a node | About 11, and 34 more for a hub (b) | 2,999 | 2,999 | 2,999 |

The hubs' steady figures are those of [3,000 nodes](../../testing/zroute-sim/README.md#scale-mode) before standby links. They include hellos and
anti-entropy, about 30 packets/s, which the relays' figures lack. At 400 nodes, standby links add 4 packets/s to an idle node and
nothing measurable under load. The columns for two relays cover seeds 0 to 2 where they have a range.
(a) `zroute-sim failover --nodes 400 --rate 1000`; one seed for 10% killed. The tables below have the relays at that size too.
Its p99 is over 4 or 8 s and the relays' over the first 1.5 s, so only the maxima compare directly. (b) By
[calculation](../measurements/roofline.md); `zroute-sim` does not count them.

- **Sessions.** Any owner can send to any relay. In only 1.5 s the mean node meets over 200 peers and the busiest 1,600, so a
  handshake on demand would delay many changes by a round trip. At the [27 kB](transport.md) of a connection that has carried a
  transfer, 2,999 take 81 MB, above the whole budget of 64 MiB. Relays need a transport without sessions.
- **Shared state.** All nodes must agree on slot boundaries and on each region's members. Today clock steps have no effect. A
  disagreement would cause smaller batches and more pulls, which the model does not include.
- **Low load.** A missing batch is the signal of failure, so empty batches are sent too. At 50 changes/s the mean node still has
  108 packets and 53 wake-ups a second. An idle node has 30 packets today.
- **Other traffic.** Bulk, sync and liveness use the hubs' reliable links, so the hubs would stay, beside the relays.

**Relays would win** with a sessionless transport and synchronized clocks, where the busiest node is the limit: it handles a
fifth of a hub's packets. A hub's load also stays the same however large its region is, while the relays' work is divided among
the region's nodes. The variant to build then is two relays with one tree, or three with three trees if deaths across the fleet
matter more than bytes and CPU.

## The model

`cargo run --release -p random-relays -- --relays 2 --single-tree` takes about 12 s. It has 3,000 nodes in the 35 reference
regions, 2,000 changes/s of 90 bytes, and the delays, datagram size and packet overhead of `zroute-sim`. A send takes 10 µs.

1. Time is divided into slots of 24 ms. In each slot, each region has k new random relays.
2. An owner sends a change directly to the relays of the slot in which it will arrive. With erasure coding each relay gets one
   shard, and any `--data-shards` of them decode it. The owner encodes, since under loss the relays' batches differ.
3. At the end of the slot, each relay sends its batch down a new random tree of fanout 18. With `--single-tree` the first relay
   merges the others' batches, and only it has a tree.
4. A node that lacks a slot 34 ms after its end pulls from a random node of its region. If that fails, it also pulls from one of
   the three nearest regions, every 24 ms. Every node also pulls within its region about every 200 ms.
5. In each slot, the first relay pulls from a nearby region, and passes on the changes that never entered its own.

The model favors relays: clocks and member lists agree, sessions are free, and a request of 100 bytes identifies exactly the missing
changes. Changes come evenly from all running nodes, although a busy owner would send k packets to every region for each. It is unfavorable in
one way: no node learns of a failure, so failed nodes are still drawn. A run therefore measures 1.5 s, from 200 ms after the failure, which
is about the time that detection takes. A longer failure with detection would have a lower p99.

## Propagation

p99 of the time to 99% of the running nodes / maximum to any running node, in ms, for seed 0. The floor is 141 ms. A variant is
the value of `--relays` and further flags. Relays have no hubs or levels, so those two failures pause 2 and 8 random nodes of the
largest region.

| Variant | Steady | 1% loss | 90% of a region paused | 2 paused | 8 paused | 80% of a region killed | 10% of all killed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `1` | 164 / 173 | 241 / 312 | 181 / 212 | 164 / 198 | 164 / 213 | 184 / 213 | 266 / 441 |
| `1 --fanout 300` | 167 / 177 | 236 / 334 | 184 / 212 | 167 / 174 | 168 / 209 | 191 / 215 | 269 / 500 |
| `2` | 164 / 173 | 164 / 185 | 181 / 214 | 164 / 174 | 164 / 195 | 185 / 213 | 215 / 389 |
| `2 --fanout 8` | 163 / 173 | 164 / 243 | 181 / 213 | 164 / 178 | 164 / 196 | 185 / 214 | 228 / 534 |
| `2 --fanout 300` | 166 / 176 | 166 / 183 | 184 / 215 | 166 / 174 | 165 / 174 | 197 / 214 | 216 / 324 |
| `2 --slot-ms 12` | 152 / 161 | 152 / 212 | 181 / 200 | 153 / 161 | 153 / 164 | 182 / 202 | 190 / 285 |
| `3` | 163 / 173 | 163 / 173 | 181 / 214 | 164 / 173 | 164 / 191 | 185 / 214 | 165 / 268 |
| `4` | 163 / 173 | 163 / 173 | 179 / 214 | 164 / 173 | 164 / 172 | 184 / 213 | 164 / 220 |
| `8` | 163 / 172 | 163 / 172 | 177 / 215 | 164 / 173 | 164 / 172 | 187 / 215 | 163 / 173 |
| `8 --fanout 300 --no-repair` | 164 / 173 | 164 / 173 | Never | 164 / 174 | 164 / 172 | Never | 164 / 173 |
| `2 --single-tree` | 165 / 174 | 165 / 225 | 181 / 211 | 165 / 198 | 166 / 212 | 184 / 213 | 262 / 462 |
| `2 --single-tree --fanout 300` | 168 / 178 | 168 / 225 | 183 / 212 | 168 / 175 | 168 / 175 | 187 / 214 | 265 / 635 |
| `2 --single-tree --slot-ms 12` | 153 / 162 | 153 / 182 | 182 / 199 | 154 / 197 | 164 / 200 | 183 / 200 | 250 / 391 |
| `3 --single-tree` | 165 / 174 | 165 / 174 | 181 / 213 | 165 / 201 | 175 / 213 | 184 / 213 | 263 / 450 |
| `3 --data-shards 2` | 163 / 173 | 164 / 265 | 181 / 190 | 164 / 173 | 164 / 198 | 185 / 214 | 233 / 492 |
| `3 --data-shards 2 --fanout 300` | 165 / 174 | 166 / 284 | 181 / 190 | 165 / 174 | 165 / 204 | 188 / 213 | 252 / 347 |
| `4 --data-shards 2` | 163 / 172 | 163 / 172 | 182 / 210 | 164 / 173 | 164 / 177 | 185 / 212 | 217 / 315 |
| `4 --data-shards 3` | 163 / 173 | 164 / 316 | 181 / 190 | 164 / 195 | 164 / 210 | 185 / 198 | 261 / 646 |
| `6 --data-shards 4` | 163 / 173 | 163 / 173 | 182 / 191 | 164 / 173 | 164 / 194 | 185 / 191 | 227 / 562 |
| `8 --data-shards 4` | 163 / 173 | 163 / 173 | 182 / 191 | 164 / 173 | 164 / 172 | 185 / 191 | 164 / 242 |
| `2 --nodes 400 --rate 1000` | 163 / 172 | 163 / 314 | 183 / 211 | 164 / 176 | 175 / 210 | 187 / 214 | 244 / 280 |
| `2 --single-tree --nodes 400 --rate 1000` | 164 / 173 | 164 / 326 | 183 / 207 | 187 / 210 | 200 / 213 | 187 / 212 | 260 / 417 |

With seeds 1 and 2, `2 --slot-ms 12` has a p99 of 240 and 239 ms with 10% killed, so its 190 ms is not typical.

## Cost

Steady unless stated; pairs are the mean / busiest node. Packets count both directions. Events within 2 ms share a wake-up, as in
the agent. The peers of 1.5 s are a lower bound on the sessions; in time every variant needs one with every other node.

| Variant | Cross-region kB per change | The same, 10% killed | Packets/s | Wake-ups/s | Peers in 1.5 s |
| --- | --- | --- | --- | --- | --- |
| `1` | 5.5 | 46.4 | 410 / 1,092 | 57 / 197 | 149 / 998 |
| `1 --fanout 300` | 5.5 | 34.6 | 410 / 2,541 | 56 / 197 | 149 / 1,000 |
| `2` | 10.8 | 16.1 | 797 / 1,984 | 61 / 305 | 242 / 1,576 |
| `2 --fanout 8` | 10.8 | 16.8 | 797 / 1,976 | 61 / 304 | 242 / 1,574 |
| `2 --fanout 300` | 10.8 | 12.4 | 797 / 2,890 | 75 / 314 | 242 / 1,598 |
| `2 --slot-ms 12` | 10.9 | 16.6 | 877 / 2,034 | 103 / 315 | 266 / 1,579 |
| `3` | 16.1 | 16.6 | 1,185 / 2,831 | 65 / 405 | 318 / 1,980 |
| `4` | 21.2 | 21.2 | 1,572 / 3,085 | 69 / 403 | 384 / 1,995 |
| `8` | 41.4 | 41.3 | 3,116 / 4,604 | 86 / 409 | 605 / 2,206 |
| `8 --fanout 300 --no-repair` | 41.2 | 41.2 | 3,094 / 7,917 | 130 / 406 | 605 / 2,173 |
| `2 --single-tree` | 10.8 | 51.2 | 461 / 1,892 | 61 / 311 | 214 / 1,626 |
| `2 --single-tree --fanout 300` | 10.8 | 40.0 | 461 / 3,267 | 60 / 311 | 213 / 1,626 |
| `2 --single-tree --slot-ms 12` | 10.9 | 52.8 | 502 / 1,941 | 103 / 331 | 244 / 1,572 |
| `3 --single-tree` | 16.1 | 60.8 | 512 / 2,648 | 65 / 407 | 276 / 1,981 |
| `3 --data-shards 2` | 12.0 | 23.5 | 781 / 2,549 | 65 / 405 | 318 / 1,981 |
| `3 --data-shards 2 --fanout 300` | 12.0 | 19.1 | 781 / 2,798 | 80 / 405 | 318 / 1,981 |
| `4 --data-shards 2` | 15.9 | 17.7 | 1,032 / 3,680 | 69 / 407 | 384 / 1,987 |
| `4 --data-shards 3` | 14.2 | 37.8 | 861 / 3,569 | 69 / 407 | 384 / 1,987 |
| `6 --data-shards 4` | 19.8 | 31.5 | 1,226 / 4,857 | 76 / 410 | 501 / 2,112 |
| `8 --data-shards 4` | 26.3 | 26.8 | 1,632 / 6,456 | 84 / 413 | 606 / 2,184 |
| `2 --nodes 400 --rate 1000` | 10.5 | 11.1 | 708 / 1,529 | 106 / 350 | 266 / 395 |
| `2 --single-tree --nodes 400 --rate 1000` | 10.5 | 14.8 | 552 / 1,526 | 107 / 353 | 265 / 393 |
| `2 --single-tree --rate 50` | 17.0 | | 108 / 217 | 53 / 100 | 86 / 249 |

## Findings

- **Pulls, not redundancy, survive the failure of a region.** With 90% paused, all of 8 relays are paused in 43% of the slots, and
  without pulls those changes never arrive. With pulls, 1 relay is as fast as 8. A pull from a nearby region after a short timeout
  is what a standby link does, without the other sessions.
- **Redundancy helps against scattered deaths.** Each slot draws new nodes, so 10% dead nodes break some trees in every slot. A fixed
  tree breaks once and is repaired once. Only 3 or more full trees, or 4 of 8 shards, met 212 ms by a margin, and all exceed 15 kB.
- **Erasure coding does not pay.** A packet's 66 bytes of overhead and a shard's id exceed the bytes saved on a 90-byte change. Every
  code costs more bytes than two plain copies. 2 of 4 shards has the bytes of three copies and is slower with 10% killed.
- **One relay is too few:** 1% loss raises the p99 to 241 ms, against a target of 176 ms.
- **A wrong guess:** that relays need more packets. With one tree they need slightly fewer, since a change crosses to each region
  twice in both designs, and each node receives it once.
