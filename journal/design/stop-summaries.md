# How a node knows that it lacks a stop

## Problem

Heartbeats are small and pass where rows do not. On real agents a stopped instance stayed a fresh route for 33 s inside a bulk write at 20 kB/s (K102), for 15 s
behind a small MTU (K38), and for 15.7 s behind a packet policer.

## What a heartbeat says

| Option | Verdict |
| --- | --- |
| The owner's highest version | It masks every owner that writes in bulk |
| The version of its last stop, against the watermark | It masks an owner whose small stop has overtaken its bulk write, and under overload every owner whose other changes are shed |
| A number in each stop, and a count in heartbeats and snapshots | Exact, but it changes the log, the saved state and the merge |
| That version and a count. A replica counts the live stops that it is sent, and the watermark resets the count | Chosen. It stores nothing, and any doubt ends in a mask |

Replicas count by content, as links do for the priority of stops. Only the owner knows whether a bulk write unroutes a row, so a bulk insert of starting rows masks nobody.
A new process takes the last stop from its table. Taking all its versions instead would mask each owner that restarts during a bulk write, so it does that only for versions that the table has not assigned.

## How it travels

Bytes are computed for each member and batch.

| Option | Bytes | Verdict |
| --- | --- | --- |
| With every age | 11 | Replies under overload would carry a tenth of the ages |
| Only while the stop is recent | 1 to 11 | Unsound: times are bounds of varying slack, so a receiver cannot tell that it has missed the period |
| Changes since the link's last acknowledgement | About 1 | It needs acknowledgements for each region and packet, and an age is useless after a loss |
| A tag with every age; the summary once, and on request | 2, and 11 for a change | Chosen. An age never waits, and a tag without its summary starts the timeout too |

## What a summary names

The first summaries had only versions. Each row below was a wrong answer on a slow path.

| Defect | Options | Choice |
| --- | --- | --- |
| A replica with another history overlooks a stop | The owner's dots: unbounded. Their hash: a replica with more dots never matches. A new writer after each merge: it changes which boot has written last | The last writer, whose record names its base. A hash only while that does not describe the dots |
| A verdict ahead of a stalled log lies above a gap | A confirmation counted as having all versions below its end, so a stop that the log committed into the gap later was overlooked | The same hash. Confirmations no longer count |
| A running row gets another address or app | Replicas compare with their own row: one that lacks the previous change miscounts. Treat it as a bulk stop: it masks an owner whose change has overtaken a bulk write | A flag in the transaction's header, for one byte. The table stores the last stop, since no scan of the rows finds such a change |
| A tag advances by 256 | Two bytes: half as much again for each heartbeat, and still a matter of chance | A tag changes at most every 100 ms, and names a summary for 25 s. The heartbeat waits with it, which adds up to 100 ms to the lag of an owner with frequent stops |
| A new process draws its predecessor's tag | Processes in the roster's digest: each restart changes the roster. The summary with every age for 25 s: too large at a cold start | A link record of another process invalidates the tag |
| A namesake's heartbeats keep a dead server's rows fresh | A heartbeat for each process: the roster would change with each restart | The summary names its process and boot. One of another boot is never covered |
| A successor with an old disk cancels a missing stop | Keep the summary until it is covered: a lost stop masks for ever | Keep it until it is overdue, and then ask the owner |

The simulator gave every revision of a row another address, which would now make all its changes stops. It now does so at every fourth, and its load generators never do.
The lab's addresses still change with each write, so about four fifths of its changes are now stops, by calculation, against a third before.

A summary without stops grew from 8 to 24 bytes, and small replies repeated all of theirs. In `hosts_that_lose_only_their_own_region_stay_routed_through_few_links`, a link of 10 Mbit/s then had a
queue of 4 s after the heal. Link records filled most of it, so the summaries' share is a guess. Replies now have only the summaries of the last 9 s, and the test passes.

The new history made `missed_rows_cross_into_a_region_about_once_after_a_ten_minute_cut` fail, with 1.52 copies. A node that is no hub followed a hint over the link with which it had probed the other
region, while its parent was in a backoff. It now leaves such a link to the hubs for hints too, as it did for next hops.

## Heads

A head needs one more field: the end of all committed versions, with `dot_hash` computed up to it. `find_complete_end` then tells whether a replica covers it, and the summary already names the process and the boot.
An owner would be confirmed by the first heartbeat whose proven time is after `valid_from`, whose boot is the live one, and whose head the replica covers. Three things are missing:

- A recovering process already sends summaries, so a head must be absent until it is established.
- An answer also says which dots the owner has lost. A replica can derive that from the writer's record, but not from a hash, and not before the next writer is announced.
- The summary would change with every commit, at most ten times a second, and each change costs about 30 bytes on every link. A head as a varint above `stop_end`, beside the tag, would cost less.

It was [built and measured](heads-in-heartbeats.md), and is slower than the queries.

## What failed

- The mask first counted as a catch-up, so nodes dialed the masked owners. Where stops exceed a link, that raised link records from 2 to about 90 a second and halved the applied changes.
- A stop just after its owner's restart, behind a bulk write, masked that owner although it had arrived (`held_replacement_masks_other_apps.py`). The peer had missed the process's first summary, and
  had nothing to count from. The summaries of the first 64 stops now also describe the start.
- Healthy nodes masked two starved hubs whose stops had all arrived. They had the tags, from replies for overdue heartbeats, and the hubs read the requests for the summaries too late.
  A node now always sends its own summary, and a reply of up to 32 heartbeats has theirs.
- Counting the masks exposed another bug. With both hubs starved, 1 of 12 simulated runs lost about 20 ms of changes until the hubs recovered, after 5.7 s. A node that left a starved parent for
  another uplink replayed only from the time at which it had last heard that parent. It now replays all recent items, and the slowest stop of 12 runs took 0.66 s. A longer replay window, the first guess, changed nothing.
- With overloaded processors and small socket buffers, a stop took 2 s or more in 1 of 12 simulated runs before these changes, and in 2 of 12 after them. Requests for a lost datagram waited in both
  backlogs, and a sender that had read no report of congestion kept it for only 0.9 s. It now keeps it for 2.9 s while either end has a backlog, and the slowest stop of 18 runs took 1.7 s.
- A stop first had 1.5 s to follow its heartbeat. Behind the policer, which also delays heartbeats, one then stayed a fresh route for 5.4 s. It now has 0.9 s. One passing run made that look like a fix. It is none: see the repeated runs below.

## Results

One run each on real agents, on a loaded machine.

| Case | Fresh route to the stopped instance |
| --- | --- |
| Inside a bulk write at 20 kB/s | 4.2 s |
| An MTU of 1,200 bytes, in one or both directions | Under 5 s |

Behind a policer of 300 packets/s, the slowest of 40 stops, with all runs of a build at the same time. [The cause](../bugs/capacity/k102-packet-policer.md) was in the transport.

| Build | Runs over 5 s | Range |
| --- | --- | --- |
| Without summaries | 12 of 12 | 10.0 to 20.7 s |
| With summaries | 5 of 16 | 3.6 to 8.7 s |

Simulated, one run each of `zroute-sim scale --nodes 300 --owners 300 --rank-order`, the second with `--stop-share 0.25`. The first column also precedes writer ids.

| Mean node | Before | After |
| --- | --- | --- |
| Idle traffic in both directions, kB/s | 17.6 | 19.4 |
| Heartbeat payload received while idle, kB/s | About 2.9, by that difference | 3.75 |
| The same at 2,000 changes/s | Not measured; it did not depend on changes | 9.1, beside 532 of all traffic |
| Death of a server; heal | 6.9 s; 1.6 s | 6.9 s; 1.6 s |

With the process and the history in each summary, the same command with `--stop-share 0.25` gives 20.1 instead of 19.4 kB/s while idle, of which 4.06 instead of 3.75 are received heartbeats.
At 2,000 changes/s it gives 582 instead of 568 kB/s, with 15.1 instead of 8.0 of heartbeats.

## Limits

- A mask covers all rows of the owner. Sending the stops of a bulk write ahead of it would keep the others fresh, and was not built.

## A new process with its predecessor's tag

That happens in 1 of 256 starts. A node that lost the one packet with the summary, and got no link record, overlooked the change until the next stop.

| Option | Verdict |
| --- | --- |
| Continue the predecessor's tag | A start often joins before it has heard its own name's heartbeat, and the table is not always there |
| Other tags for the first 25 s of a process | Two young processes still collide |
| A digest of the processes in each section | It cannot name the member, and differs during every restart |
| A node that sees the process change repeats its summaries for 9 s | Chosen. By induction each heartbeat of that process has its summary, and after 9 s without one the member is dead and needs a confirmation |

It costs about 900 bytes for each restart on a link toward a child, by calculation, and nothing at a cold start. The induction starts from the link record on a node
that has had no summary. If that node has just started and already has the new record, it sends the summary once, but its neighbors get the record when they first compare maps.

## Two processes of one boot

A node keeps one heartbeat for each name, so the nearer process hides the other. This stays open as K752. Let A keep the name, and B have the stop.

| B is | Can a node that hears A end the route in 5 s? |
| --- | --- |
| Cut off | No. The node has the inputs of a run without B, in which the route must stay |
| Connected, and not yet fenced | With a heartbeat for each process, yes. But this lasts about 1 s, less than the timeout |
| Fenced, and handing a bulk stop over on a slow path | Not by heartbeats, since B sends none. Its last one looks the same as that of a process which has died with its stop. The node asks A, and must accept the answer, or a lost stop would mask for ever |

So a heartbeat for each process, the obvious fix, gains nothing. Only the last row can be fixed, and only at A, which B tells of its dots at once: A could publish a summary that no replica covers until it has
merged them. B does not say whether its dots include a stop, so each slow handover would mask a healthy server, which is K11.

**A failed attempt.** A published such a summary while it had a request for its own rows outstanding. The scenario of `stop_that_a_fenced_copy_hands_over_slowly_ends_its_fresh_route_in_five_seconds` ran with four seeds,
and again with 498 new rows in place of the stops. The times are simulated.

| Build | The stopped row is routed after the fence for | Healthy rows are masked, also without any stop |
| --- | --- | --- |
| Unchanged | 11.9, 13.2, 16.1 and 11.9 s | Never |
| With that summary | 11.9, 13.2, 13.0 and 11.9 s | For 7.1 s in the third seed |

The guess that B tells A at once was wrong. In the traced seed, B offers its dots to the observer, which fetches them over the slow path, and A hears only of the writer's record. So B would have to name its stops in each offer,
and every node that lacks them would have to mask the name until they arrive or B has ended. That is a second stream of summaries, for a case that needs a cloned memory, a bulk stop and a slow path. It leaves the first row, so it was not built.

Two attempts failed in the simulator, with a stop among 500 kB behind 240 or 320 kbit/s:

| Attempt | Result |
| --- | --- |
| A publishes that summary while it recovers | The route stayed fresh for 15.8 s after the fence, as without it. B hands over to a third server, so A hears of the dots only once that has them all |
| A node keeps an overdue summary of B while pages arrive, instead of asking A | B was fenced before the node had any of its heartbeats |

Next to try: B's offer carries its summary, and the receiver floods that. It needs a lifetime, since B can die, and it lets one faulty peer mask a healthy server.
`stop_that_a_fenced_copy_hands_over_slowly_*` is the expected failure.
