# K604: a write just after an unreported revert became a conflict

**Found by** a model that reverted a real guest and deployed 0.3 s later.

**Symptom.** No server routed the acknowledged row.

**Cause.** The repair compared three ways only in the peer's favour. A key that only the owner had changed became a conflict.

**Fix.** The owner repeats its own write, if that follows the last break in its links and the peer's traces of the key precede that break. This needs no clock of a peer and no round trip, so an isolated server writes as before.

A peer without the row is ambiguous: a merge may have dropped a later stop whose dot was reused. So the owner also needs proof that its write follows the fork, and a peer no longer merges with the owner while their digests differ.

| Option, not built | Why not |
| --- | --- |
| A probe beside each `fdatasync`, and a new writer without a reply | Exact, but a region's only server pays a round trip across regions for each write. An isolated one takes a writer for each batch, and each retirement makes all peers fetch it |
| Replay the unverified writes under a new writer after each break | After an ordinary cut, a row that was written on both sides of the break would conflict with itself |

**Still open.** The row is a conflict if both runs have changed it, or the abandoned one has replaced all rows or deleted over 64, as after a reported revert. A new row can also be one if no reused dot at or below it is still visible. `write_after_a_revert_that_nothing_reveals_is_kept` still fails. No real guest was run with this fix.

**Tests.** `write_just_after_an_unreported_revert_takes_effect`.
