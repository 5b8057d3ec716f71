# CPU overload made healthy servers count as dead

**Partly fixed.** Found by the model that gave heartbeats [a maximum age](../../design/heartbeats.md#a-fixed-maximum-age). All figures are simulated.

**Symptom.** At ten times the normal load on 1 to 2% of a core, nodes unrouted healthy servers hundreds of times.

**Cause.** Heartbeats waited in the socket buffer behind seconds of data, on each hop. Rate control did not drain it: its reports waited in such buffers too, and it counted
measurement intervals, of which a node with steps of a second completes one a second.

**Fix.** A node whose socket has had a backlog for 1.4 s discards old data, and leaves it to sync. A flag in each datagram lets it keep stops and notices twice as long. The backlog is judged by how many
datagrams each step reads, so neither a pause nor a slow path triggers it. A long interval with a lasting, severe delay now counts by its duration.

| Route flaps in `zroute-sim overload`, seed 0 | `--regions iad,fra --region-nodes 12 --core-share 0.0125` | `--region-nodes 38 --core-share 0.02` |
| --- | --- | --- |
| Before | 306 | 219 |
| Intervals count by their duration | 68 | |
| Rejected: also no failover from a parent with a long queue | 71 | |
| Chosen: the duration, and old data is discarded | 0, also in three more seeds | 0 |

A socket buffer of 416 KiB alone lowered 539 flaps to 183 at a share of 0.01, since the kernel drops heartbeats too.

**Cost.** One byte in each data datagram. What is discarded can wait until the overload ends, also a stop.

**What remains.** Real agents were not run under such a load. Two other causes of false deaths are unchanged and have no test:
[an outage inside a region of 200](region-outage.md#what-remains) that fills its uplink, and [cuts that leave under 1% of the paths](region-outage.md#a-search-for-any-path).

**Tests.** `load_far_beyond_the_processors_unroutes_no_healthy_server` runs the first command. `link/backlog.rs` tests pauses and slow paths.

A model that tested the fix showed a remainder on real agents: one that runs for 8 ms in every 3 s, under 2,000 changes/s, counts as dead. With 60 ms,
or without the load, it does not. Hellos probably wait behind data in its socket. The case is `starved_server_under_load_counts_as_dead.py`; no fix was tried.
