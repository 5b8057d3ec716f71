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

## The sweep of 200,000 seeds at a78de5d

A model traced these at 989613b5, and ran none on real agents.

| Seeds | Violation | Cause | Result |
| --- | --- | --- | --- |
| 290046092 | P3, for one node | Its parent applied a change, was killed before its next batch, and restarted 30 ms later. The new process took the replayed change for a duplicate | Fixed: the child subscribes to a second uplink for 1 s |
| 290003475, 290058162, 290102615 | P3, for a faulty owner's write | A node died while the repair was being fetched | K393 by the schedule and the first fetches, open |
| 290138235 | The same, with three faulty owners on the path and no death nearby | Not traced to its end | Open |
| 290055130 | P3, for one node | All uplinks of the owner died, and the next link came after 1.2 s, beyond the replay's 1 s. A neighbor of the late node died during the repair | Open |
| 290184637 | P5 | The transaction had no change of that key: a replacement deletes only rows that exist | An error of the checker |
| 290145982 | P7, by 0.5 s at most | An owner behind a one-way cut sends heartbeats for 1.5 s more. Its death takes up to 9 s, and the table of an observer that hangs just before stays fresh for 5 s | Passed to the design of heartbeats |
| 290024536, 290117578, 290197531, 770024984 | A healthy server is masked 20 s into a cold start | They fail before any fault, like the seeds of K99 above | Not traced further |

The other 13 seeds, 770009401 and 770019838 were not traced. They concern recoveries and starts, whose rules [writer ids](../../design/causal-oracle.md) have replaced.

## After writer ids

[The sweeps of 0.4.0](../../measurements/seeds-0.4.0.md#later-sweeps) left no failure without a cause or an open id of its own. Only 290138235 and 290055130 remain here.
They have no expected-failure test, since the protocol has changed their histories and no later seed has shown them.

Scripts of their schedules settled them. Three faulty owners on one path, and the death of all uplinks, delay no stop beyond 2 s: standby links now carry it.
If the owner's standby providers die too, the stop took over 2 s. No timer chose the next provider when one fell silent, and a pending dial held back the next for 7 s.
With both fixed, `stop_arrives_in_time_although_all_uplinks_and_standby_links_of_its_owner_die` passes.
