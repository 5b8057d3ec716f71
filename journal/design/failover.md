# Standby links

## The problem

A region received and sent everything through two hubs. With both stopped, changes took 2.1 to 3.9 s in the simulator, and the
p99 on 3,000 agents was 2.6 s: 1.5 s of silence, then handshakes, link records and a fetch. The detour of the hubs covered only
one failed hub in each of two regions, and only after 700 ms.

## The design

Replacing hubs stays slow and damped. Two idle links of each node, to random nodes of nearby regions, bridge the time.

The proposal had each owner copy every change to its standby, whose region would hold the copy for 200 ms. That costs a packet
and a timer for each change, always. Instead a subscription now replays in both directions: a node that takes a new parent, or a
standby link, sends the items that were on their way up. An item can only be lost with a node that had it, and that node's child
sees it fall silent. So nothing is sent before a failure, and nothing is held.

Random relays with redundancy are in [random-relays.md](random-relays.md).

## Simulated results

`zroute-sim failover --nodes 400 --rate 1000`, among the running nodes; the floor is 140 to 146 ms. These are of the first version.

| Failure | p99 | Maximum |
| --- | --- | --- |
| 90% of the largest region paused | 184 ms | 218 ms |
| Both its hubs paused | 160 ms | 260 ms |
| The level below them paused | 200 ms | 348 ms |
| 80% of it killed | 160 ms | 322 ms |
| 10% of all nodes killed | 2 s; 158 ms in three more runs at 500 changes/s | 3 s; 164, 176 and 2,094 ms |

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Two fixed standby links | With 10% killed, one hub had lost its partner and both of its standbys, and missed one region for 2 s | A node whose subscribed links are all late dials more, up to four |
| A hub subscribes while any live region has no link to it | Every hub of the fleet subscribed when one region died, and a node behind a lasting split for ever | A hub subscribes while its partner is late, or until one of its cross-region links is 3 s old |
| The standby's region adopts only items that it has not had directly | A new hub dials the nearest region first, so that region adopted nothing while the others still had no link: 1.1 s | It always adopts |
| Link records travel over standby links too | When 38 hosts lost each other on a 10 Mbit/s uplink, their records filled it. 270 surplus links remained after 6 s instead of 8, and one run had a false death | Records stay off standby links |

## Copies that failed hubs no longer retransmit

"An item can only be lost with a node that had it" missed a case. In audit seed 521, a write had reached two of four other regions when its region's
hubs paused, and took 2.23 s to the rest. The audit's emulator delays packets in the sender, so the pause probably held the other copies. A real network
needs a lost packet for that. The owner's replay began 50 ms before its parent's last packet, and the write was older.

The simulator reproduces it if the copies to two regions are dropped. Times are the worst of six seeds, in ms until those regions route by a stop.

| Six of seven nodes pause after | No copy is lost | Lost | Lost, and a later write shows the gap | Lost, with the fix |
| --- | --- | --- | --- | --- |
| 60 ms | 160 | 897 | 895 | 897 |
| 98 ms | 198 | 2,464 | 1,728 | 998 |
| 150 ms | 250 | 2,799 | 1,755 | 1,020 |

A standby provider now gets all outbound items that the node still holds: one second, or 4,096 items. In `zroute-sim failover --nodes 400`, seeds 1 to 3, no p99
changed by over 2 ms. Bytes between regions changed by at most 0.4 kB per change, except for 11.9 against 11.0 in one case. `overload` gave equal output.

A guess that was not built: repeating a fetch once its source has missed a hello. That would gain at most 0.8 s, and nothing without a later write.

## Probes and lateness

A parent was late after 70 ms of silence, a timeout that grew with the parent's own gaps up to 700 ms. So a starved hub taught its children to wait, and a second rule, a report of
a backlog in three classes, undid that. A child also stayed subscribed to its late parent, and received two streams.

The limit is the detection, a round trip to the new supplier, and the path: 170 ms, up to 100 ms and 140 ms. The detection is 70 ms of silence, 50 ms for the parent's probe,
and 50 ms for those of all other uplinks together.

Now each hello reports how late its sender's timers and input have been. A neighbor is late by that report or by an unanswered probe, and a node changes its parent instead of adding one.

| Option | Result |
| --- | --- |
| The age of the supply in each batch | Not built. A node whose supply is late fails over itself, and a stalled one sends no batch. A hello after each rise costs no bytes in steady state |
| A node's lateness is the delay of its input | Rejected on paper. A hub that stalls between its timestamp and its send makes its children look late, and so tolerant. That delay counts only during a backlog |
| Timeouts grow only with the node's own lateness | In an overload the hubs are later than their children, which all left them. See the table below |
| **They also grow with the median lateness of other regions' hubs,** which hellos pass down the tree | Chosen. It cannot tell an overload from the starvation of most hubs |
| A starved hub gives up its links | Not built. Ranks decide the direction of links, so a flag in the link record would have to change uplinks, the choice of remote hubs and spare links, and it floods records when all hubs are late. An overrun hub gets no transactions, which ends its part in flooding |

Simulated, with `overload --regions iad,fra --region-nodes 12 --rate 10000 --seconds 10 --core-share 0.03`, during the ten seconds:

| | Changes of the parent; standby subscriptions | Duplicates | Slowest stop |
| --- | --- | --- | --- |
| Before, and before shared batches | 6; not counted | 624,000 | 1.1 s |
| Own lateness only | 80; 21 | 1,221,000 | 2.1 s |
| With the hubs' median | 14; 1 | 324,000 | 0.8 s |

**A hole in the replay.** Single stops took 0.6 to 1.9 s at the start of a starvation. A standby provider replayed from 50 ms before the gap on its own clock. An item of its region reaches it a one-way
delay before the subscriber's hubs, and the request takes as long. The replay now starts a round trip and 100 ms earlier.

**An idle fleet** had no packet to miss, so a failure showed after 700 ms. A parent's heartbeats now count as promised, and a node that has sent data up expects some packet within 70 ms.

## The bulk class

| Change | Reason |
| --- | --- |
| The bulk parent follows the live one, and a new parent gets the outbound bulk items too | They waited for offers |
| A node requests the offers of a new supplier at once, and a provider sends them within 10 ms | They waited for 100 ms, 350 ms and a round trip |
| The adopting hubs send parts to the origin's children in the relay tree | Later relays need no change, and the region sends 6 copies instead of 34 |
| A hub also serves the children of a late relay | Regions behind the failed one waited for offers |

Simulated in an idle fleet of 20 nodes in six regions, with both hubs of `iad` paused and a write inside and outside it. The times are until all running nodes have both, in the worst of three seeds.

| The writes follow the pause by | 1 row | 100 rows | 200 kB in parts |
| --- | --- | --- | --- |
| 0 s | 341 ms | 341 ms | **954 ms** |
| 1 s | 82 ms | 69 ms | 91 ms |
| 2 s | 60 ms | 64 ms | 73 ms |

A hub notices a paused relay in another region only after 700 ms without a hello, which probably explains the miss. A probe with the first part would find it sooner, but a relay that is busy with
the same transaction would fail that probe, and its children would get a second copy.

## Where all nodes are late

The first version kept an overrun for up to 20 s while the node was late. Among 3,000 agents, hosts that were busy with merges were then overrun most of the time, and fetched at 30 times
the cost what they had refused. With 32 agents at the lowest priority on a saturated machine, the p99 of the phases was 1.4 to 5.1 s, against 1.0 to 2.4 s before, in one run each.

| Change | Reason |
| --- | --- |
| Fetches, merges, replies and the checkpoint yield while live input has waited 500 ms | They caused the backlog. From 100 ms on, sync starved in the simulated overload, and stops took 4.4 s |
| An overrun outlasts its backlog only by the time of the drain | That is short unless the node can hardly read its socket |
| An overrun node gets no replay | Each of its standby subscriptions refilled its socket |
| The timeouts grow by twice the hubs' median | Hubs above the median still lost their children |
| Changes of the parent have a budget | In the simulator, 24 nodes made up to 74 a second, since each replay made an uplink late |

The gain of each was not measured by itself. A replay of two seconds instead of one gained nothing in the simulator, and was dropped.

## On real agents

One run of `zroute-lab` with 32 agents in five regions, 2,000 changes/s and a development build, on a busy machine whose hypervisor took 44% of the time. The floor is 83 ms.

| Both hubs of `iad` | p99 to 99% of nodes | Slowest change | The same in the recovery |
| --- | --- | --- | --- |
| Healthy | 142 ms | 175 ms | |
| Starved | 287 ms | 401 ms | **1,962 ms**, not traced |
| Paused | 304 ms | 410 ms | 775 ms |
| Killed | 305 ms | 458 ms | 203 ms |

No route flapped, and the dead hubs were unroutable after 6.9 s. The phase with starved hubs had 10 stale tables or answers.
