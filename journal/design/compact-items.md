# Compact items and deltas

**Problem.** A change of a state resent its whole row: 130 bytes, or 57 in a pack. Packs cost a hub a compression for each group of links and every node a decompression,
and small batches between regions were not packed at all.

**Decision.** Live transactions travel in a hand-written compact form, with the fields omitted that their row has had for 6 s. The receiver restores the owner's exact bytes, so
validation, quarantine, replays and the table know nothing of deltas. Packs remain for large transactions, and for batches on which a periodic trial shows that they pay.

**Roofline.** A change of a state needs its id (8 bytes), a checksum (4), and a byte each for its origin, time, state and weight: 16. A stop adds its metadata. A hub needs what a leaf does, and about 5 µs for each packet.

## Options

| Option | Verdict |
| --- | --- |
| A delta against the previous version | After one lost packet, the next stop waits for the repair. Stops also overtake other transactions in every batch |
| Unroute the row if a stop cannot be restored | It masks a healthy owner after one lost packet |
| **Omit only what all versions of the last 6 s have** | Any of those is a base. A node that lacks the route of a stopped row has masked its owner by then, or has no route to stop |
| Omit metadata in a stop too, or anything in a stop with several changes | The last argument fails: a node can lack new metadata or another row, and still route |
| Infer the writer and version from the replica | 8 to 12 bytes less for each origin in a datagram, but a wrong guess would drop a change as a duplicate. Not built |
| Relays forward the same bytes | A batch merges many sources, and encoding it again is about 2% of a hub. Relays keep only the omissions |

**What remains.** A relay that is fresh and has lacked a row for over 6 s delays that row's stop, for the nodes below it too, by one round trip of its link. A stop that overtakes a change of the same row waits for nothing.

## Measurements

An idle machine with 32 virtual EPYC cores, alternating runs of `f8878805` and of this work with the timers below and the [input queue](input-queue.md). The first has [shared batches](shared-batches.md).

```sh
zroute-stress --agent zroute --regions iad:10,rest:1 --rows 100000 --skew 0 --readers iad-1,iad-6,iad-10 --report iad-6,iad-1 sleep:6 rate:20000:3
zroute-lab run --lookup-rate 500 --seed 8811 --nodes 56 --regions iad,sjc,gru,fra,sin,nrt,syd --agent-argument=--max-changes-per-second=1000000 \
    --phase steady:duration=6 --phase steady:duration=3 --phase steady:duration=3,rate=20000 --phase steady:duration=2,rate=60000 --phase steady:duration=2,rate=100000
```

| | Before | After | Target |
| --- | --- | --- | --- |
| Hub with 43 links, µs a change; two runs | 17.7, 17.7 | 12.7, 13.1 | 8 |
| Leaf | 5.2, 5.4 | 4.4, 4.5 | 2 |
| Bytes across its 35 regions | 7,501, 7,450 | 2,631, 2,645 | |
| With `--new-ids`, one run: hub; leaf; bytes | 16.0; 5.0; 5,855 | 14.9; 4.8; 4,063 | |
| 56 agents at 2,000/s: p99 over the floor; three runs | 1.10 to 1.12 | 1.06 | 1.06 |
| CPU, % | 5.7 to 6.2 | 6.1 to 6.3 | No more |
| Bytes across regions | 1,445 to 1,605 | 834 to 903 | |
| At 20,000/s: p99 over the floor | 1.12 to 1.14 | 1.07 | |
| CPU, % | 28.7 to 29.1 | 27.8 to 28.7 | 10 |
| Bytes across regions | 692 to 708 | 594 to 616 | 400 |
| At 60,000/s: p99, s | 6.9 to 7.2 | 7.0 to 8.6 | |
| At 100,000/s | 4.7 to 5.2 | 5.1 to 6.6 | 0.21 |

- **The changes were timed together.** Only the timers move the p99. The compact form alone took the bytes of single-row writes among 7 regions from 838 to 315, and with `--new-ids` from 750 to 616, on a busy machine.
  Selecting links once for each datagram removed two functions that had 5% of the hub's samples.
- The lab gains few bytes at 20,000/s, presumably because it merges a busy owner's changes into transactions with stops, which omit nothing.
- **Both builds fail at 60,000/s,** with stale tables and some route flaps. Release 0.3.0 took 0.3 to 0.6 s, but with the default limit of 10,000 changes/s for each owner.
  Three later runs, with the cheaper writes and merges of other changes, took 0.9 to 3.6 s without a stale table, and 0.3 to 0.6 s at 40,000/s. The machine was 68 to 79% busy, and 12 to 21% of the emulated packets were late.
  Sync is not the cause: under 15,000 of 44 million changes were merged. Nor is `OWNER_LIVE_RATE`: eight times that gave 2.5 to 3.3 s. Half of all bytes were in messages, so the bulk class remains a suspect.
- With the new timers, `overloaded_processors_delay_only_ordinary_changes` had a stop of 2.05 s, and one of two other seeds 3.7 s. Nodes changed their parents up to 74 times a second, each with a replay. It passed after the [failover](failover.md) changes that followed.
- The hub's profile is flat: copies 6%, allocation 7%, decoding and restoration about 8%, and no other function above 2.3%. It exchanges packets with 34 regions of one server, so much of its excess over a leaf is for each packet and wake-up.
- **4 kB across regions for 3,000 agents at 2,000/s is out of reach,** by calculation. There are 68 copies, in 0.43 packets each. Their 83 bytes of IP, Noise and datagram headers alone make 2.4 kB, origins and times 1 kB, and the changes 2.2 kB.

## Batch timers

A model of the timers on the reference topology, with Zipf owners at 2,000 changes/s. It gave 1.10 for the old values, where real agents had 1.11.

| Interval down; across | p99 over the floor | Wake-ups a second |
| --- | --- | --- |
| 12 ms and half of the lead, up to 24; 5 ms and the other half | 1.099 | 51 |
| 5 ms and half of the lead | 1.061 | 70 |
| **5 ms and all of the lead, up to 30; 4 ms, or the lead beyond 25 ms** | 1.056 | 51 |

In a fleet of three regions the last row doubles the wake-ups, since two of them are at its ends. So the least interval is 12 ms times the share of such members, and a fleet of one or two regions keeps 12 ms.

## Wrong guesses

- That the compact form could replace packs. The simulator's metadata is similar and never equal: packs halve it, and two overload tests failed. Hence the trial.
- That the trial should compare the two sizes with each other. It then chose packs to save 13 bytes a change.
