# Restored memory

15 of the 20 failures in [the sweep of 0.4.0](../measurements/seeds-0.4.0.md) had a revert or a running copy (K604). The assumed root was that one dot gets two contents.
Tracing showed that this caused about half of them.

## What a guest can know

| Signal | Verdict |
| --- | --- |
| VMClock's generation counter, or its disruption marker | **Used.** The hypervisor changes it before the guest runs, and a read is two loads. Only recent guests have it |
| ACPI VM generation ID | The kernel reseeds its generator and logs a line, after the guest has resumed. It has no interface for a process |
| A step of the wall clock | The clock is restored too, and is stepped later by NTP or a guest agent. Writes come first |
| Hardware entropy | It makes two runs differ, but gives nothing to compare with. It names the new writer |
| Lost time, as peers measure it | It arrives after the first writes. **Used** to tell the restored run from the original of a copy |
| A broken series of links | Likewise. **Used** to bound the versions that both runs share |

The driver reads the counter after the writes of a step have arrived. A snapshot between that read and the plan has the same writes in both runs.
The value is saved in the table, since a snapshot can also be taken while no agent runs.

## Options that need no signal

None was built.

- **A nonce or a hash chain in each transaction.** It detects a collision, which the digest already does. To make it a fork, each replica would have to rename the dots of one branch
  in its rows, tombstones and seen set. Snapshots carry no transactions, so it could not tell which.
- **A writer for each transaction or pause.** Writers are never retired, and a name has 8,192.
- **A writer after each isolation.** A server on a bad link would use them up, and the first 700 ms after a revert stay exposed.
- **A round trip before each commit.** It is exact, but a lone server of a region would pay a cross-region round trip for each write.

So the repair rules stay for hosts without the device. They have since gained [the owner's side of the comparison](../bugs/identity/k604-write-after-revert.md).

## Causes in the repair

| Seed | Cause | Fix |
| --- | --- | --- |
| Seen in the trace of 7002991 | It knew no fork point. A revert without any later write put the snapshot's stops over the abandoned run's starts, and relisted its deletes | A three-way comparison from the last verified version |
| 9002213 (1) | A key was skipped because the peer lacked the owner's delete, although it held a higher version of the abandoned run | The peer is behind only with lower versions |
| 9000561 (1) | A peer's only new dot was a writer's record, which counted as a possible delete of the owner's row | Only changes count |
| 7042652 | The abandoned run had rebooted, and its writer's base covered the reused dots | Such a base starts the repair |
| 5032553 | A drain took the dot of another change | It is repeated if its version is unverified. d61458f4 repeated every drain, and so undid a later undrain in seed 413 |
| 7065677 | A peer with a full table waited forever for versions that only the abandoned run had assigned | A request for them ends the writer, and the peer asks the owner again |

(1) With `--extra-faults revert,running-copy`.

Wrong guesses:

- Unbroken links do not prove that no dot is reused: the original of a running copy has them. In 9000054 (1) it took the copy's row over its own later write. Lost time is now required too.
- A write that repeats a row takes no version, so the three-way comparison took the abandoned run's row over a repeated delete (9100332, 9100842 (1)). A repeat now disables it.
- A new incarnation is not enough for a copy. With equal sequences, no peer exchanged the two link records, and both ran on (9100441 (1)).
- The first version verified by hellos, with a margin of 250 ms. Seed 413 then failed as with d61458f4, since its drain is 0.6 s before the snapshot. Heartbeats and 50 ms narrow that.
  A drain just before a snapshot can still outlast the abandoned undrain.

## Other causes

| Seeds | Cause |
| --- | --- |
| 7002991, 7048679, 7020270, 7023535 | [Errors of the checkers](../test-changes/reverts.md) |
| 7026930, 5039097 | A merge brings the writer of a new boot before its link record. It needs no reused dot, and was fixed separately |
| 7008658, 7016930, 7021638, 7053476 | A copy and its original take each other for themselves, and the only other server has moved. A reported copy now takes a new incarnation and transport id. Without the device, see K715 and [K707](../bugs/identity/k707-copy-without-a-link.md) |
| 5001013 | An owner is reverted to an earlier boot. Until its link record arrives, a peer hides its rows in a complete table. [Unavoidable](#what-the-inputs-cannot-decide) |
| 7000272, 7060375 | A write misses a node while two copies of it run. In 7060375 the copy's snapshot lacks the only peer's new address, and no link to it forms. **Open** |

## Results

`--extra-faults revert,running-copy run --first-seed 9200000 --seeds 5000 --max-hosts 7` runs 2,643 seeds, which guided no fix. The later runs also have K710 to K714 and changed checkers.

| Build | Failed | Seeds |
| --- | --- | --- |
| cf1d9e40 | 7 | |
| Without the counter | 3 | 9202119 and 9204579 (healthy routes, as before), and 9204397 |
| With it, and without the checkers' exemptions for collisions | 3 | 9203343, 9201534 and 9204397 |

These counts are too small to prove a lower rate.

With the fixes disabled, eight tests of `reverts.rs` fail. The rule of 9002213 has a unit test, since in every scripted run the peer fetched the delete before the owner merged,
also with a full table and at 16 delays of the heal. 9000561 has no scripted test. No guest with a VMClock device was run: the mapping is tested on a regular file.

## The remaining seeds

Most of them no longer failed on the published commit, since its rebase had changed their histories. They were traced on the build that had shown them.

| Seed (1) | Cause | Outcome |
| --- | --- | --- |
| 9204397 | The owner was never restored. A late removal hid the rows that its new, empty directory had recovered, as documented. No write of that directory was lost | An error of the checker, which cd9cfd0e had corrected |
| 9102758 | A restored parent confirmed a dead server with an answer from its snapshot | [K705](../bugs/membership/k705-answer-from-a-snapshot.md), fixed |
| 9201534 | A delete raised only the listed version of a conflict, and the simulator did not read the table again | [An error of the simulator](../test-changes/reverts.md) |
| 9203343 | The start had no table, so the table id played no part. The later changes were only on the copy of its one peer, and the original answered for that name | K291 |
| 9102568 | As 5001013 | Unavoidable |
| 9202119 | A copy and its original close each link between them as a connection to themselves | K715, fixed |
| 9204579 | The owner has no link to a copy of a hub, which is the parent of a third node. That node gets no change, and masks the owner | [Fixed](#later-seeds) |
| 9303935 | A copy wrote while the original started from a backup, whose unverified rows then included those writes | An error of the checker |
| 9403784 | After a long pause, a node reads a summary of an abandoned run from its socket buffer, and masks the owner 4.5 s later. That is the timeout of an earlier process's summary | Fixed: an answer after its arrival drops such a summary |
| 9501012 | Peers ignore a delete under a dot that two reverts have reused | [K706](../bugs/identity/k706-delete-under-a-reused-dot.md), fixed |

The last three are the only failures of 7,587 new seeds of up to 7 hosts with both faults, on three successive builds.

An attempt for 9204579 and `copy_of_a_memory_that_nobody_dials_finds_a_moved_host`: a node that closes the second link to one incarnation names its nonce in the hellos of the first.
A process that never had that link takes a new incarnation. The original did so within 0.1 s, but the test still failed: the copy's link was closed before it had the moved server's record,
and neither side dialed the other again. The change was dropped. [K707](../bugs/identity/k707-copy-without-a-link.md) has a second attempt, and the fix of that test.

## Later seeds

Each test is in `reverts.rs` unless a path is given.

| Seed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 9801565 (1) | The observer's clock had stopped, so it took a reboot for a copy | 1e2fa7ff. The seed fails on 509f6827, and passes there with that rule and without K707's change | `identity::suspended_observer_does_not_take_a_reboot_for_a_copy` |
| 9701591 (1) | Unknown. It fails on none of 158319c6, 8f7a0dec, d4d01187, 509f6827 and 2f34aeb3 | | |
| 20200329 | An undrain took the dot of another change. Peers stayed drained until their registers were compared, which took over 3.5 s | The owner repeats it if the peer has its dot and an earlier drain | `undrain_under_a_reused_version_*` |
| 30005689 (1) | **A deleted row was routed for good.** The first merge had brought a writer of the abandoned run. A late holder brought that writer's later write, whose base covers the reused dot of the delete. Only new records started the repair | Any writer with new dots does | `delete_after_a_revert_outlasts_*` |
| 30005782 (1), 30008317 (1) | A reported restore changes the table's id, so a pending verification took the process's own writers for inherited ones | The process remembers its ids | `reported_revert_keeps_the_rows_of_a_start_*` |
| 31006578 | A copy's writer raised that threshold above the process's own writers, which only the table's id exempted | A writer that follows an own one raises nothing | `merge_of_a_copy_leaves_*` |
| 30006062 (1) | A peer waited 10 s for the dots of an answer by the abandoned run | A new writer makes it ask again | `replicas/tests.rs` |
| 9204579 (1), 30010093 (1) | Two copies each lost one link and issued equally many records. Peers exchange no records with equal sequences, so neither saw the other's | The step of the sequence is a hash of the links, from 1 to 1,024 | `one_of_two_linked_copies_exits_*`. One of its 72 runs fails without the fix |
| 30006119 (1), 30006383 (1) | [Errors of the checkers](../test-changes/bugs.md) | | |
| 33008378 (1) | **A reverted observer routed a row of an ended boot** beside the new boot's rows. Only a change of the last writer showed a reboot, and that had none yet | Its predecessors in that boot count too. The seed passes, but on a build with other protocol changes too | `replicas/live_boot.rs` |
| 33000303 (1) | A node masks all owners beside a copy and its twice reverted original, whose clocks are 15 s apart. It keeps one offset for their shared incarnation, so the copy's packets claim a suspension. Its only other old link contradicts that, until it closes 6 s later | **Open**. It loses no write and routes no stopped instance, and each mask ends with its owner's answer. It fails on abdec767, and passes on 56894347 | |
| 30001246 (1) | A copy and a removed server that has restarted are alone on their side of a cut. The server has only the original's address, and the copy dials no removed member. Neither has a link, and a write misses the copy | None. No write is lost. The checker exempts a host without an address only after a disk loss or a move | |

A first scripted test for 30006062 showed another delay, which remains: a peer that has staged pages of the abandoned run refuses the owner's snapshots until that transfer expires. It is stale for about 8 s.

## What the inputs cannot decide

- **A revert to an earlier boot.** Until a packet of the restored process reaches a node, its inputs are those of a run without the revert, in which the rows have ended and an empty answer is right.
  To be right in both runs, it would have to stay stale after every reboot. So the rows return like a write, once the owner has reconnected.
- **A write after a revert that nothing reveals.** Without the counter or a neighbor's clock, the owner sees a later boot that has seen the dot of its write and deleted the row. Its inputs are the same
  if no revert happened, and a replacement received that write and deleted it. Keeping the row in one run undoes an acknowledged delete in the other. Only a hash of the content in each
  base, or a round trip before the commit, would tell them apart. Listing the row as a conflict in both was not tried, and would route it in neither.

Both have expected-failure tests in `reverts.rs`.

**A neighbor's clock that is ahead** (33000303) is undecidable once no other old link is left. A new link to a known incarnation, whose clock has advanced by 15 s more than the node's, is either a copy of a reverted neighbor,
or that neighbor after a suspension of the node. Only a mask is safe in both. In the seed another neighbor had contradicted the claim before its link closed, which the node could remember. That was not built:
the contradiction proves nothing if both are guests of one suspended host, and the gain is a mask of one round trip.
