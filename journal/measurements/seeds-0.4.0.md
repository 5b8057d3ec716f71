# Simulator seeds after writer ids

`zroute-sim run --first-seed N --max-hosts 10`, which skips larger fleets. Half of the seeds draw from all ten extra kinds of fault. The 4,800 seeds of CI have all sizes, and pass.

| First seed | Seeds run | Failed | Use |
| --- | --- | --- | --- |
| 5000000 | 27,692 | 10 | It guided one attempt, described below |
| 7000000 | 48,557 | 20 | It guided no fix |

15 of those 20 revert a virtual machine's memory, which the simulator of 0.3.0 could not do. So the rate is not comparable with its 24 of 200,000, which also had larger fleets.

| Check | With a revert | Without |
| --- | --- | --- |
| Durability | 7002991, 7048679 | 7053650: a fenced process exits once one peer has its writes, and that peer loses its disk 1.5 s later, as in K27 |
| Stops | 7026930: rows of an earlier boot | |
| Quarantine | 7020270: a stopped row that no client wrote | |
| Convergence | 7023535, 7065677 | |
| Answers | | 7062424: a rebooted owner writes within 40 ms of its readiness, before a peer has its record. The peer's table stays complete meanwhile |
| Healthy routes | 7008658, 7016930, 7020356, 7021638, 7028211, 7042652, 7053476 | |
| Propagation | 7000272, 7060375 | 7000380 |
| Starts | | 7043341. In 7027971 a start finds its own name alive after a peer resumes from a suspension |

Only the two with a cause were traced. From the first range, 5001013 and 5039097 are the expected failure of K604.

## A drain just after a revert

In 5032553 a drain just after a revert is lost, and the host stays routed. d61458f4 made an owner repeat each drain or mute that a peer lacks although it has seen its dot.
That seed passed, but in seed 413 a healthy host then stayed unrouted, so the change was reverted. The likely cause, not traced, is that it repeats an older drain over a later undrain.
5032553 is an expected failure of K604. The sweep from 7000000 was not repeated after this revert.

## Later sweeps

All with `--max-hosts 10`. They guided fixes, so their builds differ. [The changed checkers](../test-changes/sweep.md) have the reasons for those marked "checker".

| First seed | Build | Seeds run | Failed |
| --- | --- | --- | --- |
| 9000000 | 5cb38bc3, before its changes to answers and P3 | 417 | 1 |
| 10000000 | The same | 14,008 | 2 |
| 10020000 | The same | 13,923 | 6 |
| 11000000, with all extra faults but `revert` and `running-copy` | d7aa354f | 6,950 | 1 |
| 10040000 | d7aa354f | 13,971 | 8 |
| 10060000 | 5e67a4cd | 6,941 | 2 |
| 10070000 | 5e67a4cd | Stopped before its count | 3 |
| 10080000 | 13794220 | 6,843 | 1 |

| Seeds | Check | Cause | State |
| --- | --- | --- | --- |
| 7053650 | Durability | [K710](../bugs/identity/k710-one-holder-after-a-fence.md) | Fixed |
| 7027971 | A refused start | [K711](../bugs/membership/k711-resumed-peer-refuses-a-start.md) | Fixed |
| 10010553 | Stops | [K712](../bugs/identity/k712-writer-overtakes-its-link-record.md) | Fixed |
| 10018687 | Conflicts | [K713](../bugs/identity/k713-conflict-for-a-gap-in-the-base.md) | Fixed |
| 11009824 | Healthy routes | [K714](../bugs/recovery/k714-pages-of-a-lost-history-mask-the-owner.md) | Fixed |
| 10026950, 10051532 | Healthy routes | [K715](../bugs/identity/k715-copies-take-each-other-for-themselves.md) | Fixed |
| 7062424, 10035078 | Answers | A write in transit was judged. Only the first was traced | Checker |
| 7000380, 9000532, 10025323, 10023713, 10026715 | Propagation | A frozen table held the write under a mask. The last two were not traced, and pass with that change | Checker |
| 10040134, 10048794, 10053319 | Availability, propagation | No host in reach had the other's address | Checker |
| 10048437, 10055631 | Durability | The only peer in reach of an exiting process later lost its disk, which is K27 | Checker |
| 7043341 | Availability | Reboots one after another during a start, by its schedule | K390 |
| 10063053 | Durability | A copy of the only peer's memory holds the row, by its schedule | K291 |
| 10037392, 10047655, 10088335 | Healthy routes | Two copies of a memory, neither of which dials the other. In the last, the original has stopped, and no running server has the other's address | [K707](../bugs/identity/k707-copy-without-a-link.md) fixes the first two |
| 10040530 | Healthy routes | A drained host is routed after its revert. Not traced | K604 |
| 10070252, 10070257 | Healthy routes, answers | A revert, probably to a time before the host's own reboot | K604 |
| 10062315 | Healthy routes | A node masks all owners at once beside a reverted neighbor and its copy, probably since it infers a suspension from their clocks | K604 |
| 10071836 | Durability | A write 10 s after a revert is dropped by a merge | K604 |

CI's 4,800 seeds passed on 5e67a4cd and on 13794220.
The target of 200,000 seeds without a lost write or a wrong answer is not met. Every seed above that still loses a write or gives a wrong answer reverts or copies a memory.

With `--extra-faults revert,running-copy` and up to 7 hosts, 1,056 seeds from 9700000 ran after the fix of K706, and 1,079 from 9800000 after that of K707. Both failures occur without those fixes too, and were [traced later](../design/restored-memory.md#later-seeds).

| Seed | Promise | Symptom |
| --- | --- | --- |
| 9701591 | Healthy routes | A node masks a healthy, connected owner |
| 9801565 | Stops | 1.8 s after its own revert, a node routes a row of an owner's ended boot |

## The sweep from 50000000

Build 56894347, with fleets of all sizes: 11 of 46,500 seeds failed. All but the last were traced.

| Seed | Check | Cause | State |
| --- | --- | --- | --- |
| 50006517 | Durability | The owner's last writes are on one peer, which was cut off with it for 27 s. A copy of that peer's memory runs on the other side, under the same incarnation, and answers the holder query for that name. The owner starts from a backup 0.17 s after the heal, and is fresh 57 ms after it has connected to the original, before any packet of that | K291 |
| 50010171 | Convergence | An owner purges the last members that its inherited rows wait for, and routes those. The check runs 58 ms later, with that change in transit, 18 s after the last cut | [Checker](../test-changes/purge-ends-a-verification.md) |
| 50005559 | Conflicts | A server with `bootstrap` and an empty disk founds a fleet with two peers, although the disk of one reports six members. Its inherited rows rightly wait for the three dead ones, of which it has no record. The checker counts only the members in its link map. 85 ms later the server routed those rows, since its peer had forgotten the dead members | [K870](../bugs/recovery/k870-founder-makes-peers-forget-members.md) fixes that route. The seed still fails, by the checker's error |
| 50007115 | Conflicts | A late holder has the second of two lost writes. Its answers name the first as missing, which makes them provisional, until its fetch gives up after 8 attempts. The owner's inherited rows stay conflicts meanwhile: for 8.07 s in the scripted test, which needs no revert | K920, open |
| 50013929 | Healthy routes | No fault: 88 hosts start at once with 10 Mbit/s for each region. The uplink of the largest region queues heartbeats and link records for up to 5 s, and its hub's head queries get no answer | [K99](../bugs/membership/k99-flaps-in-large-fleets.md#a-cold-start-over-slow-uplinks) |
| 50021099 | Propagation | 19 of 28 servers die within 0.2 s, among them the hubs of a region and 6 of its 13 servers. Its only active standby provider has lost its own hubs. The survivors have new links to other regions after 1.5 s, and have not fetched a write of that moment 2.1 s after it | [K271](../bugs/membership/k271-failover-after-most-of-a-region-dies.md), with one death fewer than the checker's exemption requires. The checker is unchanged |
| 50032134 | Healthy routes | No fault: 87 hosts start at once with 10 Mbit/s for each region, and heartbeats from the largest take up to 7.7 s | K99 |
| 50033811 | Convergence | After a copy of the owner's memory, two nodes route a deleted row for good, with the same digest as those that list it as a conflict | [K871](../bugs/identity/k871-first-fork-keeps-a-standing.md), fixed |
| 50041632 | Durability | As 50006517: only the original of a copied peer has the last writes, and the copy answers for its name 0.6 s after a heal. The owner has rebooted, so it routes none of its outdated rows | K291 |
| 50042009 | Conflicts | As 50007115, without a revert. The late member has none of the lost writes, but has heard of their versions | K920, open |
| 50046256 | Durability | Among three hosts, the only holder is a copy of the memory of a peer, whose original is reverted 0.4 s before the owner starts from an empty disk | K291, by its schedule |

K920 does not occur if the holder answers before the owner's first writer, since `remove_skipped_dots` then finds the gap in that writer's base.
A further writer after each merge would probably end the wait likewise. It was not tried: it also ends the wait for a write that is really on its way to the holder.

## The final protocol

Of 12,000 seeds from 60000000 on c7521597, with fleets of all sizes, one failed. In 60008333 a node does not route a healthy, connected row at 19.6 s. It is not traced, and has no test.
The target of 200,000 seeds is not met: they take about 30 hours of CPU time.
