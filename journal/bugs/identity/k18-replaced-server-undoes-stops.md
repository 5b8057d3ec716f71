# K18: a replaced server that returned undid its replacement's stops

A model that tested the runbook's procedures found it.

**Symptom.** A server was cut off and taken for dead. Its name started on another host, where a client stopped an instance. After the heal the
replacement exited, and every server routed to that instance again.

**Cause.** A running owner took any higher epoch that peers held for one that its disk had lost, with its own clock behind. So it restated its
rows: it gave them versions above that history.

**Fix.** The higher versions win unless there is evidence that a clock was wrong. `find_outranked_version` restates only if both of these hold:

- The other history has no local version. Otherwise it has continued this table's history, and is later whatever the clocks say.
- Its epoch, as a time, is not between the table's creation and now. The table's age comes from the monotonic clock, so this also works
  after the wall clock has been corrected.

Otherwise the owner opens an epoch above the other history and moves no row. Writes wait for that epoch, or the other history would win over
them too. The second condition also decides between two drain states.

A model that tested this fix found that the original still acknowledged writes in its old epoch for a second after the replacement's exit, until a peer
reported the other history. The replacement's older writes then won. Writes now wait from the first link record of a later process.

| Option | Why not |
| --- | --- |
| Delete restatement, since a start now waits for most of the fleet | After a forced start, or beside a lagging majority, a lost write would undo a newer acknowledged stop if the clock was behind. Five simulator tests cover that |
| Only the first condition | A table may have no write that a peer has seen; see [K21](k21-name-that-moves-back.md) |
| Let a table's first epoch take a version, so that the first condition suffices | Every node would have to fetch each rebooted or new owner |

**Cost.** After the heal, writes and verdicts on the returning server wait for its epoch, which opens 3 s after the last sign of the other
process. One case is worse than before: a disk loss that no reachable peer reveals, with a clock so little behind that it has passed the lost epoch by
the time of the heal. That looks exactly like a replacement, so where both histories wrote one key, the lost write now wins.

## Write times

That fix made another case worse. A version tells when its epoch began, not when it was written. So where both hosts wrote one key during the cut, the
replacement won even if the original had written later. `write_after_replacement_has_exited_is_undone.py --during-cut` showed it.

**Fix.** A transaction's header has the owner's Unix time in milliseconds, and each row and tombstone stores it. Verdicts and the rewrites of a recovery keep it.
Two writes that have not seen each other are ordered by these times, whichever host survives. A drain state's sequence is now its time too.

Times alone would let a lost write beat a newer one after any start with the clock behind. So a time that proves a wrong clock, by lying before its own
version or in the future, leaves the order to the versions. So does a row of an earlier release, which has none.

| Option | Why not |
| --- | --- |
| Let versions follow the clock | The ranges of two concurrent histories would overlap, and a seen version without a row means a delete |
| Keep times only on the owner | The host that exits leaves its history to peers |
| Encode the time in each change of a request | The largest legal write would no longer fit, and a large write would be copied |

The first version added a column to compressed blocks, and so took every larger log of 0.2.0 for corrupt. The golden logs were too small to be compressed.

**Cost.** 6 bytes for each row of the table, 8 for each tombstone, and 6 for each transaction before compression. The log has format 3, which 0.2.0 cannot
read. One case is worse: after a disk loss that no reachable peer reveals, a clock that is behind by less than the previous run's length lets a lost write
win, if the clock has passed that write's time at the recovery. It looks like two concurrent hosts, unless [a peer dates it](../recovery/k15-lost-write-wins-with-clock-behind.md#ages-from-peers).

**What remains.** Two writes that are closer together than the hosts' clocks differ can swap. See also [repeated writes](#repeated-writes).

A drain state does not say which history it continues. If the replacement's clock is ahead by more than its run time, an
earlier drain or undrain of the returning server wins. Over 64 deletes on the replacement put the rows that the other wrote during the cut
[in doubt](../recovery/k25-failed-write-applied-in-part.md).

**Tests.** The simulator's `regressions::replaced_hosts` and `regressions::concurrent_histories`, whose three tests failed without write times, and `tests/faults/identity/replaced_server_returns_and_undoes_stops.py`.

## A restarted original

A model that tested the write times restarted the original's agent during the cut. As the later process it then exited at the heal, often before any peer had its stop.

**Tried and undone.** The process with the newer table exited instead. Another model showed the mirror image, which is worse: a retired host that restarts with
its old table ended its healthy replacement, and that one's later stop was lost. No choice of the survivor avoids both.

**Fix.** A fenced process hands its rows to the other before it exits (`handover`). It leaves the fleet, and connects under another id to the survivor or to a
former neighbor, since routed messages name no process and a copy may advertise the survivor's address. The survivor recovers from it as from any peer that is ahead.
A start that was refused at its name check did the same at first, since its disk may have the only copy too. That [lost rows of live servers](k300-handover-from-refused-start.md), and is undone.

The new test found a second loss with correct clocks (seed 23). An epoch that the other process had just opened, by a clock a few milliseconds ahead, lay after "now",
and so counted as that of an earlier run with a wrong clock. The survivor restated its older writes above it. That check now has the 1 s tolerance of write times.

| Option | Why not |
| --- | --- |
| Stay in the fleet until a peer has the rows | A peer that holds the other history refuses them. Only an owner unites two histories, and both processes would keep outbidding each other |

**Cost.** The exit takes under a second longer, or 10 s if the survivor does not answer.

**What remains.** Writes that only the disk of a refused start has take no effect. `refused_start_hands_over_writes_that_no_peer_has` is expected to fail.

**Tests.** `exiting_process_hands_over_writes_that_no_peer_has`, and the variants `RestartsDuring` and `RestartsBeside`, in the simulator's `regressions::replaced_hosts`.
In `tests/faults`: `restarted_original_loses_later_stop.py`; `restarted_retired_host_ends_its_replacement.py` and `cut_off_replacement_loses_later_stop.py` failed with the undone attempt.

## Repeated writes

A write that repeated a row unchanged took no version, and so kept the time of the first. A second stop on one host lost to a start on the other that lay between the two.

**Fix.** A repeated stop, delete or replacement takes a version while another host may have the name: the members that the node has lost would be a quorum for
a start, or this process has recovered versions that its disk lacked, as a replacement does.

| Option | Why not |
| --- | --- |
| Give every repeat a version | Each renewal would use the disk and the network, and fail on a full disk. A cut-off host's renewals would undo its replacement's stops |
| Keep the time of a repeat in memory | A host that dies leaves its history to peers |

**Cost.** Such a repeat is a real write, which fails on a full disk.

**What remains.** A repeated `running` keeps its first time, so the other host's stop wins until the next renewal. So does a repeated stop on a replacement
that has restarted or began with a current copy of the disk, or on a stalled disk. Nothing tells such a replacement from any other server.

**Tests.** `repeated_stop_wins_over_an_earlier_start_on_the_other_host`. Its first version repeated the other host's start, and so could not pass.
`repeated_start_wins_over_an_earlier_stop_on_the_other_host` is expected to fail.
