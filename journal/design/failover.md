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
