# Waiting for a write

## Problem

A deploy waited by repeating `zroute verify`. With one agent down, that exited with 0 after 12 s while the server's proxy still
selected the old instance. Surveys also ran one at a time and took 1.5 s each. Flooding and heartbeats acknowledge nothing, so no
existing message could tell an owner who has its write.

## Options

Only the last was built. The others' figures are calculated for 3,000 nodes and 100 waits a second.

| Option | Result |
| --- | --- |
| Every member reports its versions continuously | 3,000 vectors of 3,000 owners, also while nobody waits |
| A routed query, and a routed answer from each member, as in a survey | 3,000 answers of about 25 bytes cross regions and reach the owner for each wait |
| A flooded query, and a bitmap over a shared roster | The query is tiny, but all hops need the same roster, and the flooding tree has two paths and no defined way back |
| The query lists its destinations and splits along the link map; answers are ranges of indexes into each hop's list | 24 kB across regions for each round. It needs no agreement on the members |

Each hop has its own id for a query. With one id for the whole round, two branches that meet at a node would overwrite each other's
way back.

A wait joins only a round that has not started. Joining a running one would save a query, but could report a mute that was lifted
before the request, and a round that a dead member keeps open would never end.

## Measurements

Simulated, without CPU time: `zroute-sim wait --nodes 3000 --start-seconds 12 --seconds 3`, one run, 2,000 changes/s.

| | Without waits | With 100 waits/s |
| --- | --- | --- |
| Wait: p50, p99, maximum | | 296, 338, 342 ms. The longest round trip is 297 ms, and the target 545 ms |
| Propagation: p99, maximum | 164, 172 ms | 164, 170 ms |
| Packets/s of the mean and the busiest node | 438; 5,170 | 721; 7,000 |
| MB/s between regions | 18.0 | 21.1 |

So waits delay no change, but are not free: each one costs every node about three packets. Queries could travel with the batches of
changes, at up to 24 ms more.

The first run showed less traffic with waits than without. Its first phase still had link records, after 5 s of warm-up and a change of
the time step, which changes the measured RTTs. The mode now warms up for 20 s and keeps its step.

On real agents, `documented_deploy_loses_no_request.py` lost 0 of 15,767 requests, and 1,989 of 3,013 without the waits.
