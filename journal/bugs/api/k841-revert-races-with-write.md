# A revert undoes only a part of a concurrent transaction

**Found by** a model that sent reverts and transactions concurrently.

**Symptom.** A transaction stops blue and starts green. A revert with a higher version starts blue again and leaves green running, which neither order of the two gives.
It took under 11 attempts in each of 3 runs.

**Cause.** `revert_rows` planned from a snapshot of the history, and submitted the result as an unconditional `Write::Changes`. The snapshot lacks pending writes and those that arrive meanwhile.

**Fix.** The third option, with a bounded form of the first. The writer refuses the revert unless no transaction is pending, and the version and the digest are those of its snapshot.
The API then plans again for up to 5 s. Under steady writes some transaction is always pending, so these attempts delay each new write by up to 250 ms. Correctness does not depend on that delay.

| Option | Drawback |
| --- | --- |
| Hold other writes back during the plan | It delays stops, and on a stalled disk their 507 |
| Write all rows, as a replacement | It renews every lease, and routes the rows of an earlier boot |
| Give the write the highest version of its snapshot as a precondition, and plan again | It needs a change of the protocol's writer, and a bound on the attempts under steady writes |

**Test.** `tests/faults/api/revert_undoes_part_of_concurrent_write.py`, and `revert_commits_under_steady_writes.py` for the delay.
