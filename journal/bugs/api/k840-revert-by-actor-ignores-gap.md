# A revert by actor succeeds although a gap hides the actor's changes

**Found by** a model that followed the runbook's procedure for a bad release after a disk loss.

**Symptom.** `zroute revert --before-actor NAME --wait` prints `Reverted 0 instances` and `Complete`, and exits with 0, while that actor's deletes remain.
If the actor has also written after the gap, only those changes are undone. A power loss, an old disk or a rotation of the history causes such a gap.

**Cause.** `Suffix::read` took the first recorded change of the actor, or else the current version. It refused only if that change directly followed a gap.
So the result did not distinguish a server that the release has not touched from one that cannot tell.

**Fix.** The first option by default, and the last as `since_seconds`. A recorded change of the actor that is older than `since_seconds` disproves it, so the revert is refused then too.

| Option | Drawback |
| --- | --- |
| Refuse after any gap | Every history that has rotated begins with one |
| Refuse after a gap between two frames | One power loss disables the option until the next rotation |
| Return the end time of the last gap, and let the command warn | The operator must compare it with the time of the release |
| Take the release's start as a parameter, and refuse after a later gap | A new parameter, and it depends on the wall clock |

**Test.** `tests/faults/api/revert_before_actor_ignores_gap.py`, also with `--partial`. Both hold with `--control`.
Since the fix of K842 a start closes their gap from the log, so `revert_by_actor_ignores_only_a_gap_that_is_older_than_since_seconds` tests the refusal.
