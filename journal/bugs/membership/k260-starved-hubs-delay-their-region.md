# K260: starved hubs delayed changes between healthy servers

**Found by** a model that tested the fix of [K97](k97-deaths-under-cpu-overload.md), which caused it.

**Symptom.** Both hubs of a region ran for 2 ms in every 400, under 2,000 changes/s. Changes into and out of that region took up to 10 s.

| `propagation_load.py rate=2000 batch=2 starve=400 victims=2 seconds=15`, on a busy machine | p99 between healthy servers | Route changes |
| --- | --- | --- |
| 0.2.0 | 0.74 s | 44 |
| fd8db26 | 9.3 s | 0 |
| With the fix, two runs | 0.13 s | 0 |

**Cause.** A starved hub discards old data so that its hellos stay on time. Its links therefore kept working, and its children took it for a parent that is
only busy. Their changes waited for sync through the same hub. In 0.2.0 the hub's links failed, which cost its routes but freed its children.

**Fix.** Hellos report a backlog. A node that has one while its suppliers have none is starved. Its children prefer another uplink, or subscribe over a standby link.
In an overload of the whole fleet the suppliers have backlogs too, so no second stream adds to it.

**What failed.** With a report after 750 ms, steps of 600 ms delayed it to 1.2 s. A replay covers one second, so the changes of the first moments still took 9.6 s.

**Cost.** One byte in each hello. After a pause of 400 ms or more under load, the children keep their other path for 2 s.

**What remained.** A fleet of one region has no standby links, so it depends on other uplinks. With both hubs starved, changes took under 0.5 s among 10 servers at 4,000/s,
and 3.6 s among 4 at 8,000/s, which the fix does not change.
A transaction in parts still leaves the region only through its hubs, as in [K86](../capacity/k86-bulk-write-waits-for-paused-hubs.md).

A model that tested the fix measured more, at 2,000 changes/s on a saturated machine: 12.5 s among 20 servers of one region, 17 s with all hubs of two regions
starved, and 11.7 s for a write of 1,500 rows. Hubs whose suppliers are all starved report an overload, so no child leaves them. Its script,
`starved_hubs_delay_changes_despite_backlog_reports.py`, is expected to fail. Its default mode can hold on an idle machine.

## The starved hubs counted healthy servers as dead

The fixed case then failed on a slower machine. The guess was a late failover. It was the script's other condition: the hubs' own tables had route changes.

A hub that runs for 2 ms in every 400 got 6 to 10 ms of CPU time a second. It received 615 packets a second, at about 15 µs each, also if it discarded them. Its socket held up to 6.6 MB,
or over 8 s, and the heartbeats aged in it. Congestion control did not help: it limits bytes and not packets, its reports waited in the same steps, and the rate recovers after 2 s without one.

| Change, each added to the previous ones | One run each, on a machine with twice as many threads as cores |
| --- | --- |
| None | 11, 25, 1 and 0 route changes in four runs; socket up to 6.6 MB |
| Batches 100 ms apart to a late neighbor, and no transactions to one that discards stops | Packets fell to a third. Still 13 and 14 route changes: one step applied 1.5 s of input, took over 5 s, and the table turned stale |
| The backlog's time also counts within a step; an overrun lasts while the node is late | None in three runs, with 7 to 8 ms of CPU time a second |
| An overrun node discards whatever the datagram's delay | A link that opened during the backlog had taken it for its base delay. One stale table at 4 ms a second |
| The transport stops reading after 300 ms | None in three runs at 3.7 to 5.3 ms a second, pinned to four cores beside four busy loops |

The overrun has [since been shortened](../../design/failover.md#where-all-nodes-are-late). At 3.7 ms a second the hub reads 180 packets a second, and its socket is 6 to 7 s behind. So the case needs about half the CPU time that it did, and would fail again somewhat below that.

[Probes and reported lateness](../../design/failover.md#probes-and-lateness) have replaced the report of a backlog.

**What remains.** If the hubs of most regions are starved, nodes take that for an overload, and leave a hub only once it is overrun. No hub gives up its links.

**Tests.** `starved_hubs_delay_no_change_between_other_servers`, whose first fleet took 11 s without the first fix, `starved_hubs_stop_their_input_and_count_no_server_as_dead`,
and `starved_hubs_delay_changes_between_healthy_servers.py`.
