# Followers

A proxy's host needed a whole agent, and so the cluster key, with which it can forge any row. A follower has only the read-only token.
The hard requirement is that a change of upstream, or a restart, shows no older version and undoes no stop.

## What travels

| Option | Result |
| --- | --- |
| `/v1/watch` with its cursors | Not built. Its lines have no dots, standings, gaps or last known owners, so a follower cannot tell whether a snapshot is older than its table: an absent row is either deleted or not yet written. A cursor is valid in one process, and a reset discards all rows |
| A `Node` that runs anti-entropy without membership | Not built. Liveness, masks and freshness come from heartbeats, so most of the protocol would need a second mode |
| Copies of the table's memory | Not built. Two upstreams have different seeds and layouts |
| **The table's inputs: rows with their dots, and each owner's versions and flags** | Chosen. The follower draws no conclusion of its own about an owner, and its table derives the tries, hosts and gap list |

The connection is an HTTP upgrade on the API's port, so the tokens apply, and the follower can ask. The upstream keeps only a queue for it, and
all policy is in `follow/replica`. TLS shares that port: the first byte tells them apart.

## One way to catch up

An owner is current or pending. A new connection, a merge that exceeds the capture, and a withdrawal all make it pending, and the same **fetch** ends that: the follower
sends the dots of its rows, and gets the rows that differ and the upstream's dots. Pages are staged, and the last one is the state at one instant.
Cursors were left out, since they would be a second mechanism that helps only on the same process.

| Rule | Reason |
| --- | --- |
| A fetch is accepted if the upstream's versions include the follower's, and it routes no row that is withdrawn, or unrouted with the same dot | A reboot and a withdrawal end a route without a version |
| Otherwise it is accepted 10 s after the owner's last update, if the upstream routes the owner | The fleet can lose a change for good, and the owner must not stay masked. Such an upstream has every stop of that age that still exists |
| A stored row is hidden, and not replaced, by a lower version of the same writer or by one that had arrived before | Changes other than stops can be later than 10 s. A new writer's versions can be lower than lost ones ([K1042](../bugs/followers/k1042-new-writer-is-hidden.md)) |
| An owner that the table does not know is hidden until it is verified | The table may have been lost, or have forgotten it ([U4, K1040](../bugs/followers/u4-forgotten-stops.md)) |
| The versions are in the owner's journal in the table | They are committed with the rows, so a kill needs no other state |
| A pending owner keeps its routes for 4 s, and holds back the renewal meanwhile | Masking at once would make each change of upstream give stale answers |
| Freshness is the echo of the follower's own clock, behind all earlier changes | Queues and pauses on either side count toward the age, and no clock is compared |

A merge of each row by its dot was considered instead of the first rule. It needs the tombstones, since a delete can overtake the write that it ends.

An upstream that is cut off from its fleet stays fresh, and then counts the others as dead. So the follower looks for another once at most half of the owners are routed and
not overdue, which is 3.5 s after a cut. A switch for any single overdue owner would move all followers at each death in the fleet.

Two fleets can have the same `cluster` and token. Key fingerprints would tell them apart, but a follower can miss a whole rotation. Writer ids are random and last, so an upstream must share one with the table. All writers can leave too,
so a common key fingerprint now suffices as well ([K1043](../bugs/followers/k1043-own-fleet-is-refused.md)).

## Extending the frames

postcard ignores the bytes after a value, so `Hello` and `Pong` end with an optional extension that 0.4.0 skips. Its presence tells a follower that it may send the
request that 0.4.0 lacks. A second protocol name was rejected: each side would have kept both encodings.

## Cost

The protocol thread encodes each change once. One task passes the bytes to all queues, at most every 50 µs for each follower and at least every 4 ms,
since the system calls dominate: 100 followers take 25,000 writes a second. An agent without followers has no task and no capture.

```sh
zroute-stress --agent target/release/zroute --regions iad:2,fra:3,nrt:3 --rows 100000 --apps 50000 --report iad-2 \
  sleep:2 rate:20000:4 follow:iad-2:1 sleep:1 rate:20000:4 follow:iad-2:100 rate:20000:3 rate:20000:5
```

Everything ran on one idle virtual machine with 32 cores, over loopback without TLS, at 20,000 single-row transactions a second. The upstream is a hub that also takes writes.
Each cell is the range of three runs. All followers ended with their upstream's routes.

| Followers | Lag p50, ms | Lag p99, ms | Fleet's propagation p99, ms | Write p99, ms | Upstream's `protocol` | Its `api` threads |
| --- | --- | --- | --- | --- | --- | --- |
| None, before this feature | | | 102.0 to 102.1 | 6.5 to 6.7 | 49 to 50% | 46 to 48% |
| None | | | 102.1 to 102.3 | 6.2 to 7.4 | 50 to 51% | 47 to 48% |
| 1 | 0.3 | 1.5 to 1.6 | 102.2 to 103.0 | 7.6 to 8.8 | 60 to 62% | 58 to 60% |
| 100 | 3.3 to 3.6 | 7.0 to 7.5 | 102.3 to 102.8 | 9.1 to 10.2 | 54 to 55% | 109 to 116% |

In six later runs with 100 followers the lag's p99 was 7.1 ms in the only one without stolen CPU time, and 9.2 to 20 ms in the others.

## Many fetches at once

The first version answered fetches as they came. Flooding was unaffected, but each step of a write waited for a fetch of 3 ms. Fetches now run one at a time, and take at most half of the thread.

| 100 followers connect during that load | Write p99, ms | Propagation p99, ms | All are fresh |
| --- | --- | --- | --- |
| First fetch, unpaced | 1,700 to 2,120 | 102 to 108 | 0.3 s after the 4 s of load and its checks |
| First fetch, paced | 17, 275 and 347, the last two with stolen CPU time | 107 to 109 | 7 to 9 s after them |
| Restart with a table, unpaced | 1,880 to 2,250 | 101 to 106 | 0.2 s after the 5 s of load and its checks |
| Restart with a table, paced | 16 to 50 | 105 to 106 | 5 to 7 s after them |

**This is the design's limit.** A fetch scans all of its owner's rows, so a reconnection costs the upstream time in proportion to the table, however little has changed. 100 followers of 100,000 rows that
reconnect together are stale for several seconds. The next steps are to answer an unchanged owner from a cached hash, to sort the dots off the protocol thread, and to finish one follower before the next.
