# A brief outage of a whole region

## Problem

Seed 128130 delayed every packet of a region of 38 hosts by 2.5 s, for 2.85 s. Its 10 Mbit/s uplink then stayed full for 15 s,
and a restarted node could not confirm the other regions. The first reading was a storm of link records. The trace showed 500
cross-region links instead of 8, whose hellos alone filled the uplink: a silent link sends ten a second.

Every node had lost its uplinks, become a hub, and dialed up to nine members of each region. All those handshakes completed when
the fault ended. Each link then cost two records, and carried every record of the region, until it closed seconds later.

Random scenarios rarely draw that fault, so a script tried it directly. It was far worse with more hosts and regions.

## Fix

1. A node cancels the handshakes with candidates that it no longer selects.
2. A substitute hub keeps two links until it has a neighbor in its region, and does not widen its search in every region at once.

The two were measured only together. These are simulated figures, without writes: 80 hosts in the failing region, 14 other regions
of 8, and 100 Mbit/s per region. The region normally has 28 links to others. "Before" is the range of three seeds over 20 s from the
end of the fault, and "after" one seed over 12 s. The bytes are the whole fleet's between regions.

| Fault | Most links, before and after | Seconds with over 56 links | MB |
| --- | --- | --- | --- |
| All its paths cut for 2 s | 763 to 871; 349 | 9.8 to 15.6; 3.2 | 126 to 204; 35 |
| The same for 4 s | 2,443 to 3,107; 539 | 9.7 to 9.9; 3.9 | 688 to 1,090; 56 |
| All its paths delayed by 2.5 s, for 2 s | 792 to 871; 326 | 10.3 to 15.6; 3.3 | 135 to 207; 40 |
| Its inner paths cut for 4 s | 1,523 to 1,786; 360 | 7.1 to 7.5; 1.2 | 528 to 611; 61 |
| The same for 8 s | 1,532, and a violation in two seeds; 367 | 12.8; 1.7 | 1,013; 96 |
| Its outer paths cut for 4 s | 392; 91 | 2.9 to 3.2; 2.9 | 18; 5 |

A cold start and a restart of 500 simulated nodes took 5.6 s each, against 5.5 and 5.7 s before.

The first version did not widen a substitute's search at all. In a fleet of two regions, a host that could reach only a few others
then tried one a second, and was declared dead (seed 118510). The eight extra dials are now divided among the regions.

## What did not help

With 110 hosts in the region, 30 other regions of 2, and a cut of all its paths for 3 s:

| Further change | Most links | MB |
| --- | --- | --- |
| None | 634 | 177 |
| Also close unselected connections that have not yet exchanged hellos | 638 | 174 |
| A substitute dials a further region every 450 ms, not 150 | 641 | 179 |
| A node that is no longer a hub stops flooding on its cross-region links | 1,051 | 177 |

All three assumed that the substitutes dial the remaining links. But all of them had stepped down 100 ms after the fault, and the
links grew for another 500 ms. Their number fits the 60 hubs of the other regions, each with nine dials. That does not grow with the
size of the failing region, and the links close after 3 s.

## A search for any path

In seed 120488275 at 4879760, four overlapping cuts left three of 81 hosts, in three regions, with paths only among themselves. Two found
each other. The third had no link when its heartbeats of them expired, since it tried only lower ranks of its region and eight
ranks of each other one. Probes of all members begin after the death.

Now the smaller side dials the live members to which it has no working path, from a lag of 3 s. That is about 120 members before
they expire, so it finds a path if about 1 in 100 works, at any size of the fleet. It cannot find the only path among thousands.
Three rules keep the storm above from returning: the 3 s let peering go first, eight nodes of a side search at a time, and a
handshake cancels the node's other ones. They were measured only together.

| Simulated, one run each | Without the search | With it |
| --- | --- | --- |
| Fleets of 2 to 6 regions of 2 to 24 hosts, under 3 to 5 random cuts in halves: runs with a false death | 19 of 120 | 0 of 120 |
| 60 of 102 hosts lose all paths for 2 s: most connections, of usually 511, and link records | 848; 945 | 916; 1,013 |
| The same for 4 s | 1,079; 1,481 | 1,249; 1,660 |
| The same for 5 s | 1,423; 1,735 | 1,415; 1,593 |
| They lose only the paths within their region for 4 s | 916; 700 | 916; 700 |

The runs with the search also have the changes of [slow-neighbors.md](../../design/slow-neighbors.md).

## What remains

With 200 hosts in the region and 30 other regions of 3, a cut of all its paths for 3 s changed no route. It caused 1,111 links, and
the surplus lasted 7.6 s.

A cut of only its inner paths for 3 s caused a false death there, and one of 8 s did not. Each host then receives every record over
two links of its own, which is more than 100 Mbit/s. guarantees.md lists that limit. Real agents were not run at this size.
