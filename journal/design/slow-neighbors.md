# Neighbors that are slow or do not serve

## Problem

Links and parents follow ranks. A node and an owner with a healthy path between them can thus depend on a third node that is behind
seconds of delay, or that cannot serve the owner. In these seeds a healthy owner stayed masked for over 20 s. They were traced at 4879760.

| Seed | Trace |
| --- | --- |
| 120801670 | The whole fleet restarted while all packets to one hub took 2.55 s. The owner waited 9 s for that hub to join and 8 s for its answer as a holder. The observer had the hub as its parent, although its other uplink had no delay, so the owner's record, the query and the answer each took 2.55 s more |
| 50072736, 4020216 | The same choice of a parent, with loss as well. [simulation.md](simulation.md) has their traces |
| 121064587 | All working uplinks of a restarted node, and most hubs, were behind a round trip of 2 s. The owner's rows took five pages, so 10 s at each hop, since staged pages are not relayed. The node's own path to the owner had no fault |
| 120272217 | A hub with a full table had applied one transaction and staged the next. It listed the owner in each round of anti-entropy, and answered each fetch with `Unavailable`. A listing is a hint, which preceded every other source, and hints came as often as retries. The other hub had the rows for 17 s and was never asked |

## Options

| Option | Verdict |
| --- | --- |
| Treat a slow link as silent, and replace it | Not tried. A delay of all paths, or an overload, would make every node a hub, as in [region-outage.md](../bugs/membership/region-outage.md) |
| Dial any owner that stays masked | Not tried. At the end of a heal all nodes wait for the same large owner |
| Prefer a parent whose link is not slow | Chosen. It also keeps a slow hub's delay out of flooding |
| Dial a masked owner only after a request for it has used a slow link | Chosen, for nodes that have no other parent. The dial times out after 1 s, so it adds no slow link |
| A node does not list an owner that it would refuse | Not tried. It covers one reason for a refusal, and an owner learns of lost versions from those lists |
| A refused hint does not count as an attempt | Not tried. A hub sets its own hint before it asks within its region again, which would loop without a backoff |
| Every second retry asks a neighbor that has not been asked, whatever the hint | Chosen. It replaces the random neighbor of those retries |

The link's RTT is a minimum over 16 to 32 s, which follows a new delay too late. So a link is slow after 1.5 s of samples above 1 s.

The count of attempts saturated at 255. Its parity selects the source, so after 8 minutes a fetch asked only the next hop. It now keeps alternating.

## Second connections on a slow path

These changes made the script of growing pages take 10 pages, where it allows 9. Over a round trip of 1.04 s, a node without a working link
dialed a contact whose own connection was still exchanging hellos. The newer connection replaced the older, twice, and the lost
request reset the size of the pages. A search or probe now skips a member whose hellos arrive on any connection.

## Scripts

`regressions/sources.rs` has one script for each change, and each fails at 4879760. Three earlier scripts for the hints passed there:
the observer had staged the second transaction itself and so did not fetch, or the hub had refused that transaction whole and still served.
A script that paused the observer also passed, since the node resumed as a hub with links of its own.
