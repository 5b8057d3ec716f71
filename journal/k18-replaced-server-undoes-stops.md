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

**What remains.** A version tells when its epoch began, not when it was written. So where both wrote one key during the cut, the replacement wins even
if the original wrote later; before, the original always won. Ordering those needs a time in every row and tombstone, which was not built.
`write_after_replacement_has_exited_is_undone.py --during-cut` shows it.

A drain state does not say which history it continues. If the replacement's clock is ahead by more than its run time, an
earlier drain or undrain of the returning server wins. Over 64 deletes on the replacement put the rows that the other wrote during the cut
[in doubt](k25-failed-write-applied-in-part.md).

**Tests.** The simulator's `regressions::replaced_hosts`, and `tests/faults/replaced_server_returns_and_undoes_stops.py`.
