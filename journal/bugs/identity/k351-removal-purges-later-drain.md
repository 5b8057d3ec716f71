# K351: a removal purges a later drain

**Found by** a model that tested the new removal mechanism (035ab5e, 6523c78), which caused it.

**Symptom.** A server is removed across a cut, is drained, and loses its disk. After the heal it starts undrained, although a peer held the drain.

**Cause.** A holder compared only row versions with the removal, and a drain takes none. A start then superseded whichever drain state the link record had.

**Fix.** A removal names the drain state that its agent has seen. A node with a later one revokes it, as for a later row, and a start supersedes only the named one.
The revoked removal carries the later state, since no fetch would bring it to the agent that repeats the removal.

| Rejected, by reasoning | Why |
| --- | --- |
| Fold the drain sequence into `coverage_end` | The sequence is a time, so it would cover later versions of the same epoch ([K340](k340-removal-purges-by-age.md)) |
| Purge the rows and keep only the drain | A purge clears the saved state, which may have the only copy of the drain |
| Give an unchanged `running` row a version after a removal | The owner cannot know of a removal across a cut, and its renewals would [undo a replacement's stops](k18-replaced-server-undoes-stops.md#repeated-writes) |

**Cost.** Up to 11 bytes in each removal. A removal whose agent has missed a drain or undrain must be repeated.

**What remains.** A row that is only repeated unchanged after the removal is purged with the write that it repeats.

**Tests.** `tests/faults/identity/removal_purges_later_drain.py`, which failed without the fix. In the simulator: `removal_on_the_other_side_of_a_cut_purges_no_later_drain` and
`repeated_removal_covers_a_drain_that_a_cut_had_hidden`.
