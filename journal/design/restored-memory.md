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

So the repair rules stay for hosts without the device.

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
| 7008658, 7016930, 7021638, 7053476 | A copy and its original take each other for themselves, and the only other server has moved. A reported copy now takes a new incarnation and transport id. **Open** without the device |
| 5001013 | An owner is reverted to an earlier boot. Until its link record arrives, a peer hides its rows in a complete table. **Open** |
| 7000272, 7060375 | A write misses a node while two copies of it run. Not traced further. **Open** |

## Results

`--extra-faults revert,running-copy run --first-seed 9200000 --seeds 5000 --max-hosts 7` runs 2,643 seeds, which guided no fix. The later runs also have K710 to K714 and changed checkers.

| Build | Failed | Seeds |
| --- | --- | --- |
| cf1d9e40 | 7 | |
| Without the counter | 3 | 9202119 and 9204579 (healthy routes, as before), and 9204397 |
| With it, and without the checkers' exemptions for collisions | 3 | 9203343, 9201534 and 9204397 |

These counts are too small to prove a lower rate.

- 9204397: an owner drops an acknowledged row when a cut heals, after a removal, two restores and a copy. The cause was not found. It passes on cf1d9e40.
- 9203343: a start from a backup shows older rows than its table had. The likely cause is that the backup is of an abandoned run, whose clock is later, so the table counts as outdated.
- 9201534: two nodes show different versions of one conflict. Not traced.
- 9102758: a node routes to a server 15 s after its death, after a neighbor was restored twice. The neighbor probably passes on the heartbeats of its snapshot.

With the fixes disabled, seven tests of `reverts.rs` fail. `delete_after_a_revert_unroutes_*` and `write_after_a_revert_is_not_superseded_*` do not, so only seeds 9002213 and 7042652
showed those two fixes. 9000561 has no scripted test. No guest with a VMClock device was run: the mapping is tested on a regular file.
