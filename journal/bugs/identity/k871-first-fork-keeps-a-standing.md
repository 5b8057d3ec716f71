# K871: one node routes a row that all others list as a conflict

**Found by** simulator seed 50033811 on 56894347, as a violation of P8. The digests were equal, so anti-entropy never ended it.

**Cause.** A copy of a memory starts a row under a dot that its original has used for another key, and the original deletes that row three versions later. A merge keeps the copy's row, since the sender holds that dot.
Beside its tombstone the row is a conflict, but only in a forked history. On one node the fork arrived later, as a flooded writer's record, which recomputed no standing.

| Option | Verdict |
| --- | --- |
| Each merge drops the seen entries that a tombstone supersedes | Not built. It hashes the id of every row in each merge. A difference does so for its own deletes, so only whole snapshots still keep such a row |
| The first fork of a name recomputes its standings, if it has tombstones | Chosen. It is one pass for each name |

**Left.** Until the fork or the owner's repair arrives, the row is routed, as in K604.

**Test.** `row_under_a_reused_dot_is_a_conflict_once_a_flooded_writer_forks_the_history` fails without the fix. The seed has another history on later builds, and passes there without it too.
