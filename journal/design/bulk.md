# A change of 100,000 rows

## Problem

At 3,000 agents such a change took 5.5 s from one owner and 10.8 s from all, against a promise of 2 s. The independent check
saw 5.4 s at 300 agents on hosts that were 30% busy, so a shortage of CPU was not the whole cause.

## Roofline

The change is 2.0 MB compressed. Each node must receive it once, and spends about 0.1 core-seconds to validate and apply
it. With 20 agents on a host whose tunnel carries 60 to 80 MB/s and whose lookups leave 5 cores, that is 0.6 s of network
and 0.4 s of CPU, after 0.14 s of delay. Everything else was the design's:

| Cost | Size |
| --- | --- |
| Store and forward at up to seven hops | 0.1 to 0.3 s each |
| 17 copies from each of the owner's hubs | 0.85 s at 40 MB/s, and 5.4 s through 100 Mbit/s |
| A second parent for a node whose parent is 70 ms late | Up to twice the bytes |
| One path and no failover | 6 s if a relay is paused |

## Measurements

400 agents in 35 regions with the reference load, on 8-core hosts. Each run has two changes of each kind. Times are in
seconds, to 99% of nodes. A temporary trace recorded each node's parts and every measurement of the congestion controller.

| Version | Agents per host | One owner | All owners |
| --- | --- | --- | --- |
| Parts, offers, one bulk parent, batches at hubs, and less in the live class | 29 | 19.5, 10.2 | 14.9, 7.3 |
| Scheduling delay is no queue; a late sender catches up; a hub defers its own apply; faster decoding | 20 | 2.20, 2.18 | 1.61, 1.10 |
| Validation during arrival; no deferral | 20 | 2.11, 2.25; seed 2: 1.89, 1.69 | 1.42, 1.12; 1.42, 1.39 |
| The relay tree; 52 MB/s; a window for requests; a faster insert | 20 | 1.80, 1.63; seed 2: 1.52, 1.76 | 1.29, 1.15; 1.54, 1.33 |

The second row also has more hosts, so it does not isolate the controller's gain. In three regions, where a hub has one
cross-region link to fill, the same step gave 3.0 to 1.6 s. The traces separate the later steps:

| Change | Its own effect, median over nodes |
| --- | --- |
| Validation during arrival | From the last part to a valid transaction: 0.25 s became 0.02 to 0.07 s |
| The relay tree with the higher rate | The last part at the hubs: 0.83 to 0.99 s became 0.44 to 0.65 s. At 3,000 agents the higher rate alone had given 0.93 s |

## The cause of the worst cases

The first row's trace showed a hub's rate falling from 2.4 to 0.3 MB/s with no loss. The hub was applying the transaction on a
saturated host and ran every 100 to 200 ms. Each acknowledgement waited in its socket, which looked like a queue. Each time
that it ran, it also sent only 2 ms' worth of data, so it sent 240 kB/s whatever the rate was. A far link regains its rate by
55% a second, so the next change was slow too.

**A wrong guess** had blamed a stale loss sample on paths within a region. The trace had no loss there.

| Option | Verdict |
| --- | --- |
| Receive timestamps from the kernel | They remove the sender's delay, but the QUIC library passes no acknowledgement delay to a controller, so not the receiver's |
| Never fall below the measured delivery rate | A starved sender lowers that rate too |
| Subtract from an RTT the gap since the previous acknowledgement | Chosen. A real queue delivers steadily, so its delay remains |

## Parts, not smaller transactions

An owner could split a large write into independent transactions, which would pipeline the apply as well. A partition or the
owner's death would then leave half of a write applied for good, so the parts are only a transport.

Forwarding a part before the whole is valid could spread most of an invalid transaction. So the owner's neighbors hold the
parts until they have validated all. That costs 50 to 90 ms once.

## Offers

A paused relay delayed a large transaction until the fallback to sync, 6 s later. Sending each item over two paths doubles the
load when it hurts most. Offers cost 8 bytes an item on each other link.

The first rule requested every offered item after 350 ms without a new one. At 3,000 agents one host's tunnel was slow, with
stalls of that length. Its nodes requested up to 2,674 items at once, which their parents delivered too, and the change from
all owners took 10 s there. Now a duplicate also shows that the path works, 32 requests may be outstanding within a region, and a
node whose parent is heard waits 1.2 s.

All neighbors shared the 65,536 stored offers and the 32 requests. The second limit was the weaker: 100 offers of items that do
not exist held every request for seconds. The 32 now apply to each neighbor, so a node with two backup uplinks may have 64.
For the stored offers, a fixed share of 512 links would be too small for one large transaction, and evicting from the longest
queue needs a queue for each link, which loses the order of arrival. Instead no neighbor gets more entries than remain free,
of twice the former total.

## Rejected

A hub that put off its own validation and apply while other regions waited for it. It delayed the hub by 0.8 s whenever one
link was stalled, and the run without it was no slower.

## Two failed hubs

The independent check once saw 2.045 s for a small change, with one hub killed in the owner's region and the other link's hub
paused in the receiver's. No link was left until the 1.5 s timeout and a new connection. The remaining hub now subscribes to
a third region after 700 ms. In the simulator every such pair of faults delivers within 1.2 s, and without the rule some do not.

## At 3,000 agents

| Commit | Agents per host | One owner | All owners |
| --- | --- | --- | --- |
| `04b9b59`, before this work | 29 | 5.5 s | 10.8 s |
| `81bd768`, without the relay tree and the window for requests | 21 | 2.6 s | 3.0 s |
| `14277cd` | 18 | 1.62 s | 1.67 s |

Each row is one run, and each has more hosts than the one before, so part of the gain is the hosts'. The final code has not
been run with 29 agents per host, where it would probably still exceed 2 s.

In the second run the median node had the one owner's change after 1.5 s. The last 1% were of two kinds. One region's three
hosts exchanged about 100 Mbit/s, so the parts took 3.3 s to arrive there. On about five other hosts they arrived after 1.1 s, and
the apply took 1.0 to 1.5 s more instead of 0.45 s. Nearly all of the 3,000 owners' transactions had reached the median node
after 1.0 s.

Other changes still slow down to 286 and 505 ms. A busy owner's grouped writes exceed 400 bytes, so they wait in the bulk class
with everyone's, and the hosts are saturated. Applying rows in the order of their hashes, and touching fewer fresh pages, have
not been tried.

## All owners at once, again

With the lab's larger rows, a change from all owners took 6.7 s at 3,000 agents and sent about three times its size across
regions. That run has no counters by kind of message, so its excess is not attributed. A transaction of 33 rows was live,
though, and `zroute-sim overload --burst-rows 100000` shows what that costs under congestion control: two copies across, replays and standby
streams for late parents, full socket buffers, and then fetches of what was shed.

An owner now sends a transaction of over 16 changes without a stop as bulk, and applies its own ahead of others'. Simulated, with
8 nodes in each of 6 regions at 0.2 cores, for seeds 1 to 3. Applying alone takes 1.1 s there.

| | Live | Bulk |
| --- | --- | --- |
| p99 of the changes of the burst's second | 3.3, 3.3, 3.2 s | 2.4, 2.4, 2.4 s |
| Slowest stop | 3.2, 2.5, 2.7 s | 1.4, 1.4, 1.2 s |
| Payload across regions | 123, 111, 114 MB | 31 MB |
| Socket drops | 46,000 to 62,000 | 0 |
| Merged entries | 217,000 to 325,000 | 24,000 to 32,000 |

On 42 real agents, 2,000 rows from all owners cost 416 bytes a row across regions, and now 269. They arrive after 187 ms instead of
163, because hubs batch the bulk class. The effect on a busy owner at 20,000 changes/s was lost in the noise of a loaded machine.

Transactions that contain a stop stay live up to 8 KiB, so a burst of those still takes the left column. At 0.1 cores with 30 nodes in a
region, stops took 3.7 s even with bulk. The simulator's channels have no flow control, so they wait behind the whole burst there.

The first simulated run also found a defect: an adopted item has the plain one's checksum, so their fragments could mix.

## CPU for one owner's rows

Samples of the protocol threads of 12 agents, at 2,000 a second, for 100,000 short rows. The three builds ran at the same time, once, on a
loaded machine without instruction counters.

| Build | One owner | Of that, inserting into and rehashing the owner's index | All owners |
| --- | --- | --- | --- |
| `8c60425` | 4,759 | Partly inlined | 3,614 |
| Before | 5,703 | 1,014 | 4,033 |
| The index is sized after the first slice | 4,472 | 149 | 4,265, with no change on this path |

| Not kept | Why |
| --- | --- |
| Forced inlining of the row search | 1,160 to 1,079 ns a rewritten row, medians of five, with ranges of 920 to 1,390 |
| Applying in the order of the id hashes | Not built. The trie has a quarter of the one-owner profile, but the order costs a pass and random reads, and does nothing for small transactions |
| Decompressing twice | Not built. The buffer's page faults and unmapping have 5%, and a second decompression would take 2% |

The 1.3 s from the schedule to the commit at 3,000 agents was 0.6 s of the lab building the request, and 0.68 s from the request to its response.

## Several failures during a transfer

The audit's seed 411 took 3.5 s with 16 agents down, and its recording is gone. `zroute-sim bulk` kills and pauses random nodes around one
transaction of 2 MB. In its two late runs at 300 nodes, a receiving region had just lost one or both hubs. Three gaps in the offers were closed:

- Only the origin's region offered parts to other regions. Now every hub does.
- A link that began to work after an item had passed got no offer.
- An offer from the node's new parent waited 1.2 s, although that parent would never send the item.

Simulated times to 99% of the nodes without a fault. They include almost no CPU time. The three changes were measured only together,
and on the seeds that suggested them.

| Fleet | | Median | p90 | Maximum | Runs over 2 s |
| --- | --- | --- | --- | --- | --- |
| 300 nodes, 5% fail, 100 seeds | Before | 0.93 s | 1.54 s | 6.66 s | 2 |
| | After | 0.74 s | 1.14 s | 1.85 s | 0 |
| 90 nodes, 15% fail, 36 seeds | Before | 1.07 s | 1.88 s | 2.21 s | 2 |
| | After | 0.88 s | 1.30 s | 1.88 s | 0 |

With one hub paused in the owner's region and one in another, the worst of eight scripted cases fell from 2.48 to 1.63 s. A first limit of 1.4 s
for that test was not met, so it has P3's 2 s. Scripts for the other two gaps were no faster with the changes, and were not kept.

### Both hubs of a receiving region

If both paused just before a write, it waited for their replacement and took over 2 s, because standby links carried no offers.

| Simulated s to all 38 running nodes of an idle fleet in 5 regions; 2 paused regions, 4 seeds each | 100 short rows | 2 MB |
| --- | --- | --- |
| Before | 1.75 to 2.19 | 2.06 to 2.50 |
| A provider offers the bulk class to its standby subscribers | 1.45 to 1.85 | 1.48 to 1.94 |

That gained little. Only the third rank subscribes, since the others have it as an uplink, and each hop below it waited another 350 ms for its
paused parent. The wait now counts from the last packet of a parent that has missed a hello. With both changes, a region of 14 in a fleet of 19
has either transaction after 1.09 to 1.26 s. Up to 700 ms of that is the detection of the pause in an idle fleet.

A subscription can begin after the item has passed, so a node with an inbound standby link retains the bulk class for 2.5 s, as its
uplinks already did. Pushing the items instead was not built: an overload causes subscriptions too, and each would get a copy.

**Open.** If both hubs of the *owner's* region pause, a bulk transaction still waits for new ones: 2.2 to 2.7 s before these changes.
Other regions adopt only live items.
