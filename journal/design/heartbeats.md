# Heartbeats instead of suspicion

## Problem

Link records never expire, so an observer cannot tell an old one from a current one. [suspicion.md](suspicion.md) corrected
for that with settling times, probes, counted stalls and backdated renewals. Three faults remained:

- A pause of under 4 s made a table stale while a death was overdue. After a graceful stop, 5.5 s into the death sufficed.
- Each node that failed along the path to a dead server delayed the death further.
- At a heal, old records made a server that had died during the cut alive for 4 s.

## Design

Each node keeps a lower bound on the time at which each member last ran. [The README of `zroute-proto`](../../crates/zroute-proto/README.md#membership) has the rules.

| Question | Options | Choice |
| --- | --- | --- |
| Which member does an age belong to? | Ids: 9 bytes each. A dictionary per link: 24 kB for each new link at 3,000 nodes, on a channel that an overload blocks. The position in a region's sorted ids, with a digest | The position, and ids while the digests differ. It needs no state, so it also works on standby links |
| Flooded items or datagrams? | Items are repaired and forwarded unchanged, so nobody merges them, and their age is unknown | Datagrams. A lost one is replaced by the next |
| Why does a node that hears nobody expire? | Its own heartbeat is the arrival of its last packet, as in the model. Or it sends only to neighbors that it hears | The second, which also covers a group whose inbound paths are cut |
| Ages older than a link's first echo | The model drops them, since the neighbor's clock may have stopped | They are converted. Dropping them would delay every new link by a lag, just when hubs are replaced. A relay whose clock stops for seconds can thus postpone a death by up to 6.9 s |
| Return of a member | A path in the link map, as before. Or a heartbeat as well | Both. Only a member that a peer has just listed as alive, or that was alive before this node's long pause, is presumed alive, and it stays unrouted until it answers |

## The plain model loses under overload

The first version followed the model. It passed the random seeds at once, and failed where queues add up along a path.

All figures are simulated, one run each. The table counts healthy members that were declared dead in `zroute-sim overload
--region-nodes 38`, which offers 20,000 changes/s for 10 s, before the live class had congestion control.

| Detector | `--core-share 0.02` | `0.01` | `0.005` | `--link-megabits 10` |
| --- | --- | --- | --- | --- |
| Suspicion | 0 | 4,719 | 4,946 | 0 |
| The model: dead at 6.9 s | 17,032 | | | 102 |
| 9.9 s with a working path, and credit for the age at which a member's heartbeats arrive | 10,905 | | 31,811 | 0 |
| Reports of the slowest link instead of that credit; a lost path counts for 4 s | 3 | 5,611 | 8,408 | |
| A lost path counts for 7.9 s. Chosen | 0 | 908 | 9,109 | |

The credit was a wrong guess. A node that reads 0.25 s of input per second stretches the gaps between heartbeats fourfold, and
the next such node does so again, so nothing arrives that could earn credit. Hellos survive because each crosses one queue. A report
of the delay does too, since a node's output does not wait behind its input.

Below a share of 0.02, the backlog lasted for a minute or more, and both detectors failed. Only congestion control ends that.

So the link map remains a second witness, which can only postpone a death, and for a bounded time. For that reason two exceptions to
record pacing stay, though the plan was to delete them. A silent link must be published for a death to take 7 s and not 10, and the
only working path to a neighbor must be published to protect it under overload. Their removal was not measured.

A node that ran for 20 ms every 4 s was declared dead in a scripted test: it had no working uplink in those 20 ms, and neighbors ask
only nodes that they hear. A link that has been silent now carries the region's heartbeats and requests at once.

## Comparison

| | Suspicion | Heartbeats |
| --- | --- | --- |
| Failures in seeds 7,000,000 to 7,002,999 | 1: a first table without a healthy owner | 0 |
| Convergence in those seeds, p50 and p99 | 0.21 and 4.4 s | 0.21 and 4.6 s |
| Pause of 4 s during a graceful stop's death | Stale table | Fresh |
| Idle packets/s and kB/s of the mean node | 39 and 5.6 | 79 and 17.0 |
| The same at 2,000 changes/s | 676 and 387 | 709 and 396 |
| Cross-region kB per change | 10.4 | 10.6 |
| Death of a server, and a cut of 100 nodes | 6.4 and 6.7 s | 6.9 and 6.6 s |
| Death of a tenth of the nodes | Not measured | 7.0 s, no false death |
| Heal | 2.6 s | 2.1 s |
| False deaths at `--core-share 0.02` and at `--link-megabits 10`, with standby links | 48 and 78 | 1 and 89 |
| False deaths at `--core-share 0.02` and `0.01`, with congestion control too | Not measured | 0 and 0 |
| False deaths at `--link-megabits 10`, with congestion control too | Not measured | 142 in the first 26 s. Not traced |

Traffic and times are from `zroute-sim scale --nodes 1000 --rank-order`, before congestion control, and packets count in both directions. The first 2,000 of those
seeds had been run once on an earlier version. One failed, since a table counted as complete while it loaded the first page of an
owner whose record was not yet established. That is fixed, and did not depend on the detector.

Heartbeats stay, for their bounds, at the cost of idle traffic. Not measured: 3,000 nodes, and the CPU time of real agents. A hub's
batch of heartbeats is not aligned with its batches of changes, which costs each node up to four wake-ups a second.

## A fixed maximum age

Reports of slow links extended a heartbeat's life without a bound. In seeds 84609916 and 84615266, with over 2 s of delay, a dead or
cut-off server was routed for 21 and 23 s. In 82407408 and 62506137 it was 14.82 s, against a bound of 14.9 s.

Three goals conflict once heartbeats arrive more than 10 s old: P7 on an agent that then hangs, a table that stays fresh through
a pause of 4 s, and fresh routes to a healthy server. The last gives way. A member is dead at 9 s whatever the delay, and its
routes are last known while the link map has a working path to it.

Route flaps in `zroute-sim overload --region-nodes 38`, simulated, one run each. At a share of 0.02, changes take 25 s.

| Option | `--core-share 0.02` | `0.01` | `--link-megabits 10` | Verdict |
| --- | --- | --- | --- | --- |
| No bound, as before | 0 | 3,542 | 0 | Violates P7 |
| 9 s, and no reports of delay | 1,503 | 21,054 | 0 | Passed 12,000 seeds, but a restarted server behind 3.5 s of delay stayed dead in a script |
| The same, and a path of silent links counts | 1,503 | | | Only measured |
| 13 s under slow links | 0 | | | Violates P7 if the observer then hangs |
| 9 s. Reports only prolong a lost path and raise the age of a return | 1,510 | | | Chosen |

Two servers that are paused for 4 s in turn keep each other's routes, at every overlap in a script. A third server behind the second
hears nothing of the first for 8 s and has no working path to it, so it declares a death at 6.9 s. Tolerating that would cost the target of 7 s.

Traced at e25ac19 along with these:

| Seed | Checker | Cause | Fix |
| --- | --- | --- | --- |
| 84202993 | P3 | A staged transaction waited 39 s for table space, which blocks merges, and its owner opened an epoch meanwhile. Once applied, it ended the deferral, and rows of the old epoch were routed as fresh until the next merge | Such a deferral ends with a confirmation |
| 84919007 | P3 | 74 nodes restarted under about 1 s of round trip and opened some 1,100 connections in 3 s. Records filled the 10 Mbit/s uplinks. The simulated uplink drops no datagram, and packets arrived about 25 s late after the faults had ended | None. Dials widen after 400 ms, whatever the round trip |
| 84528010 | Healthy routes | A region of five split, and 23 of the 24 other nodes died. One part did not reach the survivor, its only path to the other part, before the heartbeats expired. Inferred from the code: a hub tries only 8 ranks of a region whose members still look reachable | [The search for a path](../bugs/membership/region-outage.md#a-search-for-any-path), for this kind. The seed already passed at 4879760 |

Seed 50072736 still failed there; [slow-neighbors.md](slow-neighbors.md) has its fix. The causes of 43011677, 84919007 and 84528010 were [fixed later](simulation.md#the-sweeps-at-e44835c-and-1fbd7b2); the guess above for 84919007 was wrong.
