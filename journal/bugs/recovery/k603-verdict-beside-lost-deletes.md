# K603: a verdict beside another history's forgotten deletes

**Cause.** A verdict replaced its row, so a merge dropped the client's write in both histories. Nobody could then tell whether the other history's forgotten deletes
had ended it, and the row became a conflict.

| Option | Verdict |
| --- | --- |
| Ignore the verdict's own dot | It routes a deleted row |
| Drop a verdict whose write is seen and not held | A key that the other history writes again then shows a lower version (P2) |
| A replicated set of ended writes | Not built. Every snapshot must also name the writes that its verdicts repeat, and the set must reach the log and the table's journal, since its loss routes a deleted row |
| No verdict supersedes its write | Exact, but every checked row then has a sibling outside the table, on every node, and every verdict takes the slow path |
| No verdict supersedes an entry of another writer | Each failed `fsync` and the upgrade would give all checked rows siblings |
| No verdict supersedes an entry from another table | Chosen. It costs a sibling only after the loss of a table within one boot, and only until a client writes the row |

**Fix.** The earlier entry is an ordinary part of the lattice, so a delete in any history ends it, also a forgotten one. While it is held, the verdict is no conflict.
The receivers' budget no longer counts a key's first sibling, so all 250,000 rows of an owner can have one.

**Tests.** `verdict_beside_lost_deletes_unroutes_healthy_row.py`, and the merge's property test, whose exemption for verdicts is narrower. That passed 60,000 cases.

**What remains.** Both cases list a conflict and route nothing, so they lose no write and undo no stop.

- The verdict is the lost change, and the deletes follow the disk loss. Its writer could not know that a fork would come, so only the fourth option fixes it.
  `lost_verdict_is_no_conflict_after_deletes_of_other_rows` is expected to fail.
- A deleted row with a concurrent verdict is listed. That needs the third option. The owner's repeat of a row that a peer has withdrawn for that delete is such a verdict too
  (seed 33001174 with `revert,running-copy`). `deleted_row_is_not_listed_after_a_concurrent_verdict` is expected to fail.

## A failed attempt at what remains

The fourth option was built: no verdict supersedes the entry of its own write. One replica applied 100,000 rows, and then a verdict on each, in a test build with debug assertions, three times alternately.

| Build | Time for the verdicts | Anonymous memory after them | Siblings to save |
| --- | --- | --- | --- |
| Unchanged | 196 to 202 ms | 19 MB | None |
| Fourth option | 646 to 721 ms | 88 MB | 200,000, in 7.5 MB |

The first expected failure then passed, and the second still failed. One test of the writer failed too, and was not traced. Every row with a check has a verdict, so 400,000 such rows would cost each server about 280 MB, by proportion.
That is too much for a conflict after a disk loss that one write ends, and the change was dropped.

**Why the present state cannot decide.** A replica has the verdict V on the write W, and has seen W without holding it. It also has a concurrent history that knew W and has forgotten its deletes. That history has deleted W's row in one execution,
and only other rows in the second. V has superseded W in both, so the entries, dots and tombstones are equal. Routing the row undoes a delete in the first, and hiding it loses a write in the second. Only more replicated state, as in the third and fourth options, tells them apart.

**Not built.** The owner knows at its merge that it still held W, and could repeat the verdict under its new writer. That would end the first conflict after a round trip, but not prevent it.
