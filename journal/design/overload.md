# Overload

On the testbed (3,000 agents, 38 on each host of 8 cores), 8c60425 reached a p99 of 22 s at 20,000 changes/s, and a following
burst unrouted a healthy server. This entry is the diagnosis, and [congestion-control.md](congestion-control.md) the remedy.

Real figures come from a shared 32-core machine with a load average of 10 to 95, so only large differences count. Each is one run
unless stated.

## Reproductions

```sh
lab="zroute-lab run --seed 131 --nodes 56 --regions iad,sjc,gru,fra,sin,nrt,syd --rows 100000 --lookup-rate 1000"   # of 8c60425
# 1. Bandwidth
$lab --phase steady:duration=4,cap=10 --phase steady:duration=10,rate=20000,cap=10 --phase steady:duration=20,cap=10
# 2. CPU. The script `agent` is: exec taskset -c 29-31 zroute "$@"
$lab --agent ./agent --phase steady:duration=4 --phase steady:duration=10,rate=20000,recovery=4 --phase burst:duration=3,peak=100000,recovery=15
# 3. The testbed's shape: 38 nodes behind each link
zroute-sim overload --nodes-per-link 38 --link-megabits 300
# 4 and 5. Small versions, of a minute or two
sim="zroute-sim overload --regions iad,fra,syd --region-nodes 20 --recovery-seconds 12"
$sim --nodes-per-link 10 --link-megabits 40
$sim --core-share 0.1
# 6. A collapse that outlasts its cause
zroute-sim overload --regions iad,syd --region-nodes 100 --core-share 0.025 --socket-buffer-kib 416 --seconds 14 --recovery-seconds 6
```

| | p99 | Other |
| --- | --- | --- |
| 1, real | 29.8 s | 18 s in the following phase at 2,000/s |
| 2, real | 1.8 s, then 5.9 s; 8.4 s in the burst | On one core: 75 s, and tables still differed 60 s later |
| 3, simulated | 11.6 s | 500,000 drops and 430,000 retransmissions a second. 89% of the changes still arrive live |
| 4, simulated | 15.0 s | 135,000 drops and 85,000 retransmissions a second |
| 5, simulated | 11.1 s | Half as many duplicates as applied changes |
| 6, simulated | 38.9 s | Back at 2,000/s, 200 nodes still issue 340 records and withdraw 200 links a second |

## Why it collapses

**The trigger is most likely the hosts' links.** A live change takes about 90 bytes, so each node receives 14 Mbit/s at 20,000/s.
In a region of several hosts most parents are on another host, which makes 400 to 480 Mbit/s into each host and as much out. The
testbed's tunnels carry a few hundred, and use a core for it. Four mechanisms then turn an excess of 10 to 50% into tens of seconds:

1. **The live class has no congestion control, and repair feeds the loss.** Each new datagram earns 6 retransmissions. In run 3
   there are nearly as many retransmissions as drops.
2. **What NACKs give up on waits until the overload ends.** In every simulated bandwidth run the p99 falls by one second with each second:
   the late changes of all seconds arrive together, 2 to 4 s after the load drops. Sync has the lowest priority, the live class leaves it no
   bandwidth, and it merges under 2% of the changes in run 3. So the p99 is the length of the overload, whatever its size.
3. **A busy parent looks like a failed one.** After 70 ms its children subscribe to the next uplink, which is as busy, replays up to 4,096
   items and then sends a second copy of everything for as long as the first is late. A node that is late itself sees all its parents as late.
4. **Liveness shares the queues and the loss.** Lost hellos make links silent, and each change floods a record in the same live class. Replaced links
   cause handshakes, replays and link map syncs. In run 6 this sustains itself.

## Why a healthy server was unrouted

**Overload alone has not reproduced this,** with up to 56 real or 228 simulated nodes. Every severe run withdraws links between healthy nodes, up to
290 a second, but no node lost all its links for long enough. Loss does reproduce it on 8c60425:

```sh
zroute-lab run --seed 134 --nodes 35 --regions iad,fra,syd --rows 100000 --lookup-rate 1000 \
    --phase node-loss:nodes=20%,percent=80,rate=20000,duration=15,recovery=0 --phase node-loss:nodes=20%,percent=88,rate=20000,duration=15,recovery=0
```

At 80% loss the first phase has no flap. At 88% the run has 1,100 failures of "no route flaps", and 700 at 200 changes/s. Hellos get no better treatment than data, and all
three uplinks of a leaf share its host's tunnel and its socket. The hypothesis is thus that one host of the testbed dropped most packets for 5 s, under the burst
and the retransmissions. Its 1,088 failures fit a single such server. At 3,000 nodes a node may also issue a record only every 6 s, which no run here has.

## What each remedy gains

Each was a temporary patch of a few lines in the simulator, not a design. Runs 4 and 5, one seed. These runs, and run 3, were made before the
simulated channels backed off at a full link, which left the p99 of run 4 unchanged.

| Patch | Run 4: worst p99 | Drops/s | Records/s | Run 5: worst p99 | Duplicates/s |
| --- | --- | --- | --- | --- | --- |
| None | 15.0 s | 131,000 | 23 | 11.1 s | 446,000 |
| One retransmission for each 8 new datagrams | 13.2 s | 55,000 | 0 | 11.1 s | 446,000 |
| No second parent before 700 ms of silence | 14.9 s | 112,000 | 16 | 4.0 s | 107,000 |
| No second copy under loss | 14.5 s | 119,000 | 20 | | |
| All three | 13.2 s | 29,000 | 1 | | |
| Shed transactions above 160 datagrams/s on a link, and leave them to sync | 1.8 s | 0 | 0 | 1.8 s | 9,000 |

The first guess, that bounding repair would end the collapse, was wrong: it protects liveness and leaves the delay. Shedding removes both, and halves the bytes or better.
Its fixed limit was too low even for 2,000/s (p99 1.5 s, and 2.6 to 4.1 s in the last seconds), and owners of 133 rows make sync look cheap.

## Where the CPU goes

8c60425, 28 agents in 7 regions, `perf record` for 6 s, in percent of a core. The 14 busiest protocol threads are taken as the hubs. Each has 6 links to other regions;
a testbed hub has 34.

| Protocol thread | Leaf, 2,000/s | Hub | Leaf, 20,000/s | Hub |
| --- | --- | --- | --- | --- |
| Wake-ups and system calls | 0.82 | 2.54 | 1.52 | 2.08 |
| Table | 0.49 | 0.97 | 2.13 | 2.30 |
| Protocol | 0.53 | 1.28 | 1.37 | 1.89 |
| Allocator and copies | 0.22 | 0.84 | 0.64 | 1.50 |
| Datagram transport | 0.21 | 0.84 | 0.30 | 0.96 |
| QUIC and zstd | 0.02 | 0.08 | 0.65 | 1.61 |
| Other | 0.26 | 0.55 | 0.49 | 0.59 |
| **Total** | **2.56** | **7.10** | **7.10** | **10.94** |
| Emulator thread, with the send calls | 0.32 | 3.51 | 0.89 | 3.74 |

A leaf pays 2.5 µs for each further change, a third of it in the table. A hub at 2,000/s pays mostly for wake-ups and small packets. The simulator's
costs are fitted to this: 30 µs a step, 3 and 5 µs a packet in and out, and 2.2 µs a change. For this fleet it gives a mean of 2.8% and 9.2%, against 4.8% and 9.0%
measured here, and 2.45% at 2,000/s on the testbed. It underestimates hubs at low rates.

## Where the bytes go

Both hubs of each other region get every change: 68 copies on the testbed, so its 10.2 kB are 150 bytes a copy. About 90 are the transaction, of which about 30 are its owner, epoch, offset and checksum. The other 60 are
packet headers and tails, since a link carries few changes in each 5 ms. With 12 copies, 28 real agents send 116 bytes a copy at 2,000/s, and 37 to 70 at 20,000/s, where owners
commit several changes together. In the simulator, hellos and anti-entropy are under 0.1% of the payload at 20,000/s.

## Why 8c60425 is slower than 93c9bdd at 20,000/s

`FLEET_LIVE_RATE`, from 1cb59ed. Beyond 128 KiB/s a node moves transactions of over 400 bytes to the bulk class, and at this rate a busy owner's group commits are that large. They then take QUIC's
acknowledgements, offers and one path, and pause the batching of input. 28 agents, `steady:duration=6,rate=20000`, logs in memory, alternating:

| | 93c9bdd | 8c60425 | 8c60425 without that limit |
| --- | --- | --- | --- |
| p99, ms | 289, 259, 159 | 270, 357, 169 | 158, 160, 159 |
| Mean CPU in the third round, the only quiet one | 19.4% | 19.9% | 17.6% |

With logs on disk it was 359, 247 and 251 ms against 192, 161 and 160. The baseline moves only transactions of over one datagram, which a busy machine makes more of.
The limit is all that bounds large transactions in the live class, so removing it alone would make an overload worse.

## Fixes, in order of gain

1. **Give each link's live class a congestion window, and shed at the sender.** Serve hellos and records first, then stops, then the rest. Leave shed ranges to sync, with one
   fetch in flight and a reserved share. This replaces `FLEET_LIVE_RATE`. Simulated with a fixed limit: 15 s to 1.8 s, with no drop and no record.
2. **Compress each batch, once, with one header for each owner.** A change takes 19 bytes in a compressed transaction against 90. Even half of that gain would put 20,000/s
   below the tunnels' limit, and is what 5 kB a change needs. Not tried.
3. **Subscribe to a second parent only if the first is silent, not if it is behind,** and never while the node's own input is backlogged. 11.1 s to 4.0 s under a CPU limit.
4. **Bound retransmissions to a share of new data.** One line; it ended all record churn in run 4. One in 8 is too few for 20% random loss, so the share should be part of the window of fix 1.
5. **Lengthen the cross-region batch on links with few changes,** which saves hubs' wake-ups and 60 of 150 bytes a copy, and costs delay. Not tried.

Draining the socket into a queue in user space was not built. The transport cannot tell a hello from data. Passing small datagrams first would let tails and hellos overtake
queued data, and their sequence numbers would cause NACKs for it. And most drops in runs 1, 3 and 4 happen before the socket. It needs a class on each datagram, as fix 1 does.
