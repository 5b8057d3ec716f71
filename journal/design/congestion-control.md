# Congestion control of the live class

[overload.md](overload.md) shows why the fleet collapsed: the live class had no rate control, repair fed the loss, and a busy parent
looked like a failed one. `docs/protocol.md` describes the result. Simulated figures are one seed each.

## Choice of the signal

| Option | Verdict |
| --- | --- |
| A window with acknowledgements | Not built. By arithmetic a parent of 8 reads about 90 more packets a second at 2,000/s, and a paused child stalls its stream |
| Loss | It cannot tell 20% random loss from congestion, and a CPU-bound node loses nothing until its 8 MiB socket buffer holds seconds |
| One-way delay, reported only while a queue stands | Built. It costs 4 bytes a datagram and no packet until there is congestion, and covers the network and the socket alike |

The target of 50 ms lies above the 30 to 40 ms at which the channels yield, or a bulk transfer would throttle live changes. The price
is that sync gets little while the network is the limit, so the ordinary changes of busy owners wait until the overload ends.

## Steps

Runs 4 (links) and 5 (CPU) of overload.md, with a fifth of the changes being stops.

| Step | Result |
| --- | --- |
| One rate for everything, stops first, shedding of the busiest owners | Run 5: worst p99 from 11.1 s to 2.5 s, stops within 0.7 s, no failover. Run 4: drops from 135,000 to about 5,000 a second, but stops took 12 s |
| Forward a stop that sync has delivered first | No measurable gain at that load, which is 3 to 5 times the sustainable one. Kept, since a snapshot holds the stops in flight, which then reached no child |
| After a partial merge, ask toward the owner | Traces showed two hubs fetching from each other for 6 s: each always had something new for the other, and neither had the oldest gap |
| A second rate for stops, lowered only by severe congestion | At twice the sustainable rate (60 nodes): stops within 1.2 s (links) and 0.5 s (CPU) |
| A least rate of 4 KiB/s instead of 32 | Ten children at 32 KiB/s alone saturated a slow hub. Stops from 3.9 s to 1.0 s |
| Triple the rate in 2 s instead of 1, and count loss as severe only after 0.8 s | The overshoot dropped over half of some links' packets, which throttled stops. Stops from 4.0 s to 1.6 s |

Wrong guesses: a timestamp of 16 bits made a pause of 35 s look like a severe queue. Taking a constant delay for a longer route after two
intervals also matched a full tail-drop queue, so it now takes four.

## Results

`testing/zroute-sim/tests/simulation/overload.rs`: 24 nodes at 10,000 changes/s for 10 s, where 5,000 is at or above the limit. Simulated.

| Limit | Slowest stop | Worst p99 | p99 normal again after | Flaps, stale or masked |
| --- | --- | --- | --- | --- |
| Links | 1.6 s | 8.0 s | 2 s | 0 |
| CPU | 1.2 s | 6.2 s | 2 s | 0 |
| CPU, 416 KiB socket buffers | 0.8 s | 7.5 s | 2 s | 0 |

Stops that alone exceed the capacity are shed like any change. A transaction counts as a stop if any of its changes is unroutable, which
holds for over a third of the lab's changes.

## Real agents

56 agents in 7 regions with `cap=10` and short rows, on a machine with a load average of 50 to 160, where the emulator sent a third of the packets
late. One run each, without packs, standby links and heartbeats. 3,000 changes/s already gave a p99 of 1.2 s, so 6,000 is over twice the limit.

| 10 s at | Build | p99 | Stops, p99 and slowest | All changes everywhere after | Flaps |
| --- | --- | --- | --- | --- | --- |
| 6,000/s | 8c60425 | 9.7 s | Not measured apart | | 0 |
| 6,000/s | Before the last step above | 11.7 s | 10.9 s, 12.8 s | 3.4 s | 0 |
| 6,000/s | After it, with no second copies into a full queue | 8.5 s | 4.9 s, 6.5 s | 3.1 s | 0 |
| 20,000/s | Before the last step | 21.8 s (29.8 s in overload.md) | 21.7 s, 24.5 s | 14.6 s | 0 |

**The 2 s for stops are missed here.** The likely cause, not verified: the lab's unroutable changes alone nearly fill the cap, since stops still leave every 5 ms in
small packets, and both hubs send them. To try next: batch a congested link for 25 ms, and send from only one hub while the links are congested.

## Collapse behind a short buffer

`zroute-sim overload --region-nodes 38 --link-megabits 10` still collapsed. A parent's link is full there at 2,000 changes/s, and at 20,000/s
the stops alone exceed it. A temporary counter gave the datagram bytes offered to the links in the last second of the overload. Simulated, one seed.

| MB/s | Before | After |
| --- | --- | --- |
| Retransmissions | 242 | 14 |
| New data on ordinary links | 137 | 32 |
| New data on standby links | 13 | Under 0.1 |
| Datagrams that start with a notice | 7 | Under 0.1 |
| NACKs | 7 | 0.5 |
| Hellos and heartbeats | 3 | 1.5 |

**The rate of stops was never lowered,** and it also bounds their retransmissions. A tail-drop queue of 100 ms cannot reach the severe delay of 400 ms.
The other signal needed 50% loss and 16 arrivals in each of 8 consecutive intervals, but a child's share of this link is about 13 full datagrams an interval.
Now any loss counts while a queue stands, and the count resets only when the congestion ends. No constant changed.

| | Before | After |
| --- | --- | --- |
| Link drops: peak per second, and total | 505,000 and 5,615,000 | 61,000 and 221,000 |
| Withdrawn links, false deaths, stale tables | 149, 1, 1 | 0, 0, 0 |
| Slowest stop | 37 s | 36 s |

The run of [heartbeats.md](heartbeats.md), on an earlier build, had 142 false deaths.

| Rejected attempt | Result |
| --- | --- |
| No standby subscriptions | 97,000 drops a second instead of 129,000 after 4 s, and still growing. They amplify a collapse and do not cause it |
| Reset the count in each interval without loss | 24 nodes: up to 25,000 drops a second throughout, against 10,000 after the first 2 s |
| Count any interval with over 50% loss, whatever its sample size | No gain |
| Severe at the first loss with a standing queue | Fewest drops, but stops that fit the link took 7.1 s instead of 1.5 s |

**The 2 s for stops are still missed in this run,** since shed stops wait for sync, which gets little while the link is full. Where the stops fit
(24 nodes, `--nodes-per-link 4 --link-megabits 28`, four seeds), the slowest took 1.7 s against 1.6 s before.

Not measured: real agents, and random loss on a link that also has a standing queue, which now slows stops after 0.8 s. The rise in cross-region bytes on 3,000 agents
while a region restarts is not traced.

## Packs

A link with 6 KiB queued compresses its items with zstd, and a cache makes that once for the children that get the same items. Forwarding a
pack unchanged was not built: each node's children also get the items that came from below, and P5 would need a second path.

| 60 nodes at 20,000 changes/s, simulated, 36 random bytes of metadata in each row | Without | With |
| --- | --- | --- |
| Bytes sent in a second | 147 MB | 98 MB |
| Payload within regions, 2 s | 244 MB | 157 MB |
| Payload between regions, 2 s | 15.6 MB | 15.0 MB |
| p99 | 144 ms | 144 ms |

A link between regions holds too little in its 5 ms to gain, and at 2,000/s nothing is packed. The simulator has no cost for zstd.

28 real agents, one run each, at a load average of 150 to 180, so the figures settle nothing and do not isolate packs. The second column also has
standby links and heartbeats.

| | 8c60425 | With rate control and packs |
| --- | --- | --- |
| 2,000/s: p99 over the floor, mean CPU, bytes across regions for each change | 1.11, 6.8%, 1,318 | 1.10, 7.3%, 1,325 |
| 20,000/s: p99, mean CPU, bytes across regions | 439 ms, 8.3%, 323 | 331 ms, 10.3%, 494 |

The cross-region bytes at 20,000/s probably rose because larger transactions no longer move to the bulk class, which sends one copy instead of two.

## Queues that the live class does not cause

On the testbed, other changes took 2.1 to 2.4 s during a 100,000-row change, against 0.4 to 0.9 s in the release. Hosts of one core
collapsed at 2,000 changes/s. The reproduction is 40 agents in a network namespace whose loopback has `tc qdisc add dev lo root tbf rate
400mbit burst 256k latency 1s`:

```sh
zroute-lab run --seed 303 --short-rows --nodes 40 --regions iad,syd --rows 100000 --lookup-rate 2000 --phase steady:duration=1 \
    --phase bulk-owner:rows=100000,duration=4,recovery=0 --phase bulk-spread:rows=100000,duration=4,recovery=1
```

There were two causes. Every standing queue lowered the live rate below a load that had not built it, and the bulk class built a queue of 300 ms
on each hop. Three runs each on 6 cores of an idle machine, with a floor of 119 ms:

| | Reports; shed owners | Others' p99: one owner, all owners, ms | The bulk change, s |
| --- | --- | --- | --- |
| Before | 2,500 to 2,800; 385 to 1,001 | 1,382 to 1,655; 1,298 to 1,615 | 2.4 to 2.6 |
| A report needs 128 KiB of live bytes in the queue, or loss | 0; 0 | 1,055 to 1,064; 1,001 to 1,123 | 2.3 to 2.7 |
| Rejected: also a local window of the rate times 10 ms, with a threshold of 10 ms | 0; 0 | 496 to 833; 640 to 787 | 2.3 to 3.0 |
| Rejected: the same with 4 and 5 ms | 0; 0 | 435 to 455; 486 to 702 | 3.0 to 3.7 |

Both rejected variants still had queues of 160 to 250 ms. The likely reason is that a sender which waits for its window has gaps between its acknowledgements,
which the estimator takes for scheduling delays. So a path inside a region now has a window of its own, after FAST TCP. One run each, at a load average of 70 to 120:

| Packets that a connection keeps in the queue | Others' p99, ms | The bulk change, s | The same without the cap |
| --- | --- | --- | --- |
| 640, which is the former bound | 1,050; 1,216 | 2.5; 2.7 | 1.4; 3.3 |
| 32 | 383; 742 | 3.4; 3.1 | 2.2; 3.0 |
| 12 (chosen) | 266; 239 | 2.4; 2.9 | 1.0; 2.0 |

A window makes a transfer depend on scheduling delays. With 15 agents and their lookup threads on 3 contended cores, one run took 3.0 s for the bulk change with 12 packets, and 0.6 s with 640.

`zroute-sim overload --regions iad,fra --region-nodes 12 --rate 2000 --max-stall-ms N` reproduces the busy hosts. Simulated, the worst p99 of a second:

| Stalls of up to | Before | With the 128 KiB |
| --- | --- | --- |
| 40 ms | 183 ms | 183 ms |
| 100 ms | 1.1 s | 335 ms |
| 200 ms | 5.5 s | 610 ms |

The slowest stop in the three overload tests, simulated, over four seeds:

| Variant | Small socket buffers | CPU | Links |
| --- | --- | --- | --- |
| With the 128 KiB | 1.3 s | 2.0 s | 1.2 s |
| Also, a queue must outlast two intervals | 1.7 s | 4.0 s | 1.2 s |
| Also, a delay above 400 ms slows stops only after 8 intervals, as loss does (chosen) | 1.7 s | 1.0 s | 1.2 s |
| Rejected, one seed: loss counts only after four intervals | 4.5 s | 1.2 s | 2.3 s |
| Rejected, one seed: the sender ignores the first report after 4 s without one | 6.0 s | 2.5 s | 2.0 s |

So loss must act at once, and delay need not. Random loss on a link that has a standing queue of other traffic therefore still lowers the rate.
Stops that alone exceed the capacity still wait for sync: 15 s at 30,000 changes/s in the CPU test, without a flap.

### Real agents, before and after

c4e0936 against a987d71, which also has other work on the table and the bulk path. The fleet is the one above, not pinned to cores, with both builds running
at once at a load average of 30 to 110.

| | Before | After |
| --- | --- | --- |
| Others' p99, one owner, ms | 1,180, 2,076, 1,354 | 238, 256, 174 |
| Others' p99, all owners, ms | 1,486, 1,493, 1,973 | 271, 248, 259 |
| The bulk change, one owner, s | 2.1, 2.8, 1.8 | 2.4, 2.7, 2.2 |
| The bulk change, all owners, s | 2.8, 2.8, 2.7 | 3.1, 2.9, 3.2 |
| A fourth run, in which threads waited up to 1 s for a core: others' p99; the bulk change, s | 2.6, 6.3; 6.7, 7.4 | 0.3, 5.7; 10.0, 7.4 |
| 20,000/s through 300 Mbit/s, one run: p99; slowest stop, ms | 5,011; 946 | 1,775; 627 |
| The same through 100 Mbit/s, on a quieter machine | 699; 715 | 676; 693 |

The 300 Mbit/s run was probably limited by the machine, and no overload run had a flap. **This fleet does not reproduce the testbed's collapse at 20,000/s,** where stops
took 25 s with 900 agents. Its 40 owners put many changes into each transaction, and its hubs have links to one other region instead of 34.

## The backlog of stops

`overloaded_links_delay_only_ordinary_changes` failed after an unrelated change had altered its history, and its command had a stop above
2 s in 3 of 32 seeds before that change. Its stops nearly fill a hub's link. At the onset, severe reports lowered their rate for a moment, and
the bound of 1 s at that rate shed the busiest owner's stops, in the failing run once and by an excess of 1%. They then waited for a fetch until
the overload ended, while the link carried ordinary changes.

The slowest stop, simulated, in the seven runs that exceeded 2 s under either history:

| Bound | Seeds 0, 5, 14 and 31 of the new history | Seeds 10, 14 and 31 of the earlier one |
| --- | --- | --- |
| 1 s | 7.9, 6.5, 2.7 and 5.7 s | 2.1, 8.6 and 4.6 s |
| 2 s, the time in which the rate recovers (chosen) | 0.9, 1.5, 1.6 and 2.0 s | 2.1, 6.0 and 3.3 s |
| 10 s | The same | 2.1, 2.3 and 3.2 s |

The other 29 seeds of the earlier history are unchanged. Where stops alone exceed the capacity, the slowest took 18.8 s with 1 s and 19.0 s with 2 s,
and tables were equal 4.8 and 3.9 s after the last change; with 10 s that took 6.1 s. A quiet owner's stop can now wait 2 s on such a link.

**The 2 s are still missed in some seeds,** also without shedding. A shed stop still has a lower priority than ordinary changes.

## Longer batches toward near regions

A packet between regions carried little more than one change. A hub now holds a link's batch for up to half of the time by which it would precede the batch
on its longest link, and for 24 ms at most. `zroute-sim scale --nodes 140 --owners 140 --rank-order --seconds 3`, simulated:

| | kB across regions for each change | Busiest node's packets/s | p99; at 1% loss |
| --- | --- | --- | --- |
| Before | 10.0 | 9,617 | 153.8 ms; 154.8 ms |
| After | 7.9 | 4,596 | 154.8 ms; 155.2 ms |

These figures precede the exemption of notices. While link records waited too, 1.6 copies of the missed rows crossed into a region after a cut, above the test's 1.5.

5 kB needs a single copy for each region, since two copies of a 90-byte change to 34 regions are 6.1 kB. At 1% loss, 29% of the changes would then miss some region
for a round trip, so the second copy would have to follow the measured loss. That was not built. During failures `zroute-sim failover --nodes 1000` gives 12.9 kB with both hubs
paused and 21.4 kB with a tenth killed. The cause of the excess is not traced.
