# K870: a start with `bootstrap` makes its waiting peers forget the dead members

**Found by** simulator seed 50005559. It failed for a conflict that was right, so the checker was at fault. With that check disabled, the trace showed the opposite defect 85 ms later.

**Symptom.** A server starts on an empty disk with `bootstrap`, without a reboot. Its only peers have rebooted, and wait for a quorum. It routes the rows of their checkpoints
as fresh, although a dead member holds the stop of one.

**Cause.** The founder becomes ready, and waits with its inherited rows for the members that a starting peer has counted. That peer floods them at the end of its start, unless a ready member knows the membership better.
It took the founder for such a member. If both started at once, the peer ended its wait before the founder was ready, and the rows stayed conflicts.

| Option | Result |
| --- | --- |
| An empty disk founds no fleet while a peer's disk shows that it is in a minority | Built. The test passed, but two others failed, since `bootstrap` is the operator's way past a lost quorum |
| The founder keeps the count, and verifies nothing below it | Not built. Its next restart forgets the count, and no member could be removed to end the wait |
| A ready member is no source of the membership if every live peer has answered during its own start | Chosen. It also gives the dead servers to the survivor of "Most servers lost", as the runbook says |

**Left.** A founder that is ready before any peer starts is a second founding, and has verified its disk among no members. Its inputs are those of a fleet of one, as in [K14](../membership/k14-early-backup-founds-cluster.md).

**Test.** `empty_disk_with_bootstrap_beside_a_waiting_minority_routes_no_inherited_row` fails without the fix.
