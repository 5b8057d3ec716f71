# K356: simulator seeds that had not been traced

**Found by** models, in sweeps of new seeds. Another model traced each at 66efb43, or at the commit that its row names. None was run on real agents.

| Seed | Violation | Cause | Result |
| --- | --- | --- | --- |
| 249230703 | P2: a deleted row is listed again, unrouted | A backup held a failed write of the row. The first peer to answer had caught up by a snapshot, and so lacked the key of the later delete | [K23](../recovery/k23-overwrites-taken-for-deletes.md#a-failed-write-in-a-backup), open |
| 280000959 | The same, with older content than the deleted row's | Two starts with an empty disk. The second forgot the key, and a peer behind a cut then returned the row of the first history | K23, open |
| 280017458 | P1: a start from a backup is fresh without a row that a reachable server holds | The server had been cut off from 5 of 11 for 44 s, and started as that cut ended. Those five gave it a quorum, and counted the holders as dead. It was ready after 0.16 s, less than a round trip to a holder | [K450](../recovery/k450-backup-starts-at-a-heal.md), fixed |
| 249300828 | A healthy server's route is only last known | Two of three servers had empty disks and waited for the third, which was cut off. One masked the other 25 s after its first unready record, 3 ms after that start had ended | [K139](k139-unready-owner-stays-routed.md), unavoidable |
| 250000776 | No fresh table after 20 s | Each step of a start waited for another rebooting server | [K390](k390-waits-of-a-start-add-up.md), open |
| 260009727 | P3, for a write of 1,978 rows | A hub restarted, and the other requested the parts from a node that had just died | [K392](k392-offer-requested-from-dead-neighbor.md), fixed |
| 280005612, 280011491 | P3, for a faulty owner's write | The repair is a fetch, which a hub sent to a dead or paused hub | [K393](k393-fetch-waits-for-failed-hub.md), open |
| 249235847, with `duplicate-name,clock-step-with-disk-loss` | A healthy server counts as dead | It was linked to a clone of its only peer, and did not dial the original | [K391](../identity/k391-clone-hides-its-original.md), open |
| 249217718, with the same faults | P3 | The late node was a fenced process, whose handover waited for a full disk | An error of the checker, see below |
| 240030109, 251001403 | A healthy server is masked 20 s into a start of about 90 hosts | Uplinks of 10 Mbit/s. Heartbeats are the most frequent packet from the first hosts, and the first start ends after 13 and 14 s | [K99](k99-flaps-in-large-fleets.md#a-cold-start-over-slow-uplinks), open |
| 280017345 | P3, for one node | Both hubs of its region paused, 0.4 s apart. Its replay began at the last hello of the second | [K451](k451-replay-starts-after-the-gap.md), fixed |
| 277000823, at 4a2b9fb | P2: a deleted row is listed again, in doubt, with older content | Behind a cut, the owner started with an empty disk, wrote the row, and deleted it first among 181. It then started from a backup of its first history. Its only peer remembered the last 64 deleted ids | K23, open, as 280000959 |
| 272000049 | A healthy server is masked 20 s into a start of 87 hosts | Uplinks of 10 Mbit/s, before any fault. Heartbeats are the most frequent packet. The observer was ready after 11 s and the owner after 15 s, and the observer had masked it since its first table | K99, open, as 240030109 |
| 281013650, at 4a2b9fb | A healthy server counts as dead for 0.2 s | Two hops of 2.8 s, and a purge that changed the roster of the heartbeats in flight | [K521](k521-roster-change-discards-heartbeats.md), open |
| 281015253, at 4a2b9fb | P3, for a clone | Its paused original resumed and took over its links. The clone was not yet fenced | [K520](../identity/k520-displaced-clone-misses-stops.md), open |
| 282001474 | P1: a start from a backup is fresh without rows that a clone of its only peer holds | That peer started from a backup too. Unlike in K291's test, the owner had a link to the clone first. The peer's link replaced it, and the peer answered for the name | [K291](../identity/k291-namesake-holds-the-only-copy.md), open |

**The checker.** A fenced process closes its links and stops renewing its table, so its readers see an agent that has exited. The checker of P3 still expected it to
receive changes. It now leaves that process out, and the availability checker instead fails if the process renews its table.
`fenced_process_turns_stale_while_its_handover_waits_for_a_full_disk` failed with the old checker.
`availability_checker_detects_a_renewal_by_a_fenced_process` plants such a renewal.

**Tests.** No seed is pinned, since a change of the protocol changes a seed's history. Each cause has a scripted test, which its file names.
Seed 249300828 still fails in `zroute-sim replay`, at 57.685 s. Its test is `running_instances_stay_routed_however_long_a_start_takes`, which shows the same
mask, but not the milliseconds by which the mask outlasts the start.

## Not traced

These fail at a78de5d. A seed that passes at 66efb43 has another history there, so that shows no regression by itself.

| Violation | Also fail at 66efb43 | Pass at 66efb43 |
| --- | --- | --- |
| P1: an owner is fresh without a row that a peer holds | 290034975, 290064630, 290114896, 290163609 |  |
| P2: a deleted row is listed again, unrouted |  | 290020327 |
| P3: a change takes over 2 s | 290003475, 290055130, 290058162 | 290046092, 290102615, 290138235 |
| P5: a write is shown in part | 290184637 |  |
| P7: a dead server is routed for about 15 s |  | 290145982 |
| P8: a table stays stale, or digests differ | 290064478, 290084337, 290173173 | 290167671 |
| A healthy server is masked | 290024536, 290051438, 290087779 | 290117578, 290197531 |
| No fresh table after 20 s |  | 290130631, 290156924 |
