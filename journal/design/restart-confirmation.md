# Confirming owners after a restart

## Problem

A restarted node has forgotten what it had seen, and must not show a version going backward. It needs, from every live
owner, a statement made after the restart. A cold start of 3,000 nodes needs 9 million of them.

## Options, on paper

| Option | Cost or fault |
| --- | --- |
| Each owner floods its head with the nonces that it answers | A cold start floods 3,000 nonces per head. With one nonce per region it is still about 1.7 MB/s into every node |
| Round numbers instead of nonces | Unsound: an owner may have answered round n + 1 before the crash, out of sight of the node's new neighbor |
| Dial one relay per region | 105,000 handshakes in a cold start, and no answer across a non-transitive cut |
| Store a high-water mark on the replica's disk | The disk may be old |
| One query, split along shortest paths; answers return along the reverse path in batches | About 6 hops of 45 bytes per pair, 0.8 MB per node in a cold start. Works wherever the link map is connected |

The last was chosen. The same routed messages carry recovery, reports of quarantine, repair of corruption and `zroute verify`.

## At 1,200 real nodes

The estimate above counted bytes and forgot where they meet. Every answer between two regions passes two hubs, so the
hubs of a region of 300 forward 1.8 million of them, and a slow answer is asked for again. A cold start of 1,200 agents
on 18 hosts of 8 cores took 50 to 60 s, with 1,100 owners still masked after 15 s.

A heal had its own shortcut: hubs asked, and passed recent answers down for owners that had merely returned. It was not
sound for a start, since such an answer may predate the node.

Both are now one rule. A node sends its request to its parent, and the parent passes down only answers to a query that it
sent after that request. No clock is involved, and the fleet sends 70 queries a round instead of 3,000. A query of n owners
is followed by 0.1 ms × n of silence, so that the next one serves many requests. [cold-start.md](cold-start.md) has the figures.

## A starting node that is ahead of an owner

A node that starts with rows which an owner has lost reports them before it is in the owner's link map. The owner's query for
the rows then had no route and was dropped, and its 3 s timeout outlasted the start's 3 s wait, so the first table masked a
healthy owner (9 of 200,000 seeds). The query now returns along the path of the report, like an answer, and a query that was
never sent starts no timeout.

Two rarer causes, a [stalled disk](../bugs/leases/verdicts-and-lost-writes.md#writes-that-wait-for-a-stalled-disk) and a
[full table](../bugs/capacity/own-rows-overflow.md), kept the owner from opening the epoch in which it recovers.

## Two timeouts for one slow owner

In seed 121192227, 8 of 14 nodes sent with a delay of 3 s, and a node with an old disk was not ready 22.7 s into its start. It
recovered its rows at 7.7 s. One member was behind a route that looped on outdated link maps, and answered the holder query at
16.7 s. Only then did the catch-up's 8 s begin, although the head query to that member had been open for over 11 s.

| Option | Result |
| --- | --- |
| Start the catch-up's timeout when the node joins | On paper: after a restart of the whole fleet no owner answers before it has opened its epoch, which can be 10 s later |
| Start it for each owner when that can first make progress, until its rows are complete | On paper: a fetch that takes longer than 8 s and now ends during the catch-up would be missing from the first table |
| Start it for each owner when that can first answer, until it does | Chosen. With one owner behind a round trip of 13.6 s, a simulated start with an empty disk takes 10.5 to 11.1 s instead of 14.0 to 14.6 s |

The timeout starts again for an owner that dies and returns meanwhile.

## Requests that kept getting stricter

In seed 120193134 at 4879760, a whole fleet restarted with 1.3 s of delay on half of its hosts, and a node still had not confirmed a healthy
owner after 10 s. Its parent had received seven answers of that owner. A query has one validity time, the latest that the node has needed for
any owner, and each return of another member raised it. The repeated request replaced the earlier one at the parent, so with a
round trip above 2.5 s every answer was too old for the request that it met.

The parent now keeps a child's first and last unanswered request for each owner, and replies to the last one that an answer serves. An age
for each owner in the request was the alternative, on paper. It changes the wire format, and jitter would still make a repeat stricter.

## One thread

The first plan gave hellos their own thread, so that apply work could not delay them. A second thread costs a second
wake-up for each batch, and wake-ups are most of a node's CPU. Bulk work is sliced instead, and a hung protocol thread
sends no hellos, which is the required behaviour for a witness.
