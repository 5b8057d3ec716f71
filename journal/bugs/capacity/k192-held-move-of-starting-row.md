# A held move left an outdated route fresh

**Found by** a model that tested f542e0d.

**Symptom.** A bulk write on a slow link started a row, the owner restarted, and the row moved to another app. A peer that already held the move routed the old app to it for 11 to 29 s.

**Cause.** Whether a [held transaction](k35-stop-waits-for-epoch-merge.md) could end a route was decided on its arrival, when the row was not yet running.

**Fix.** Every held transaction has the deadline. It then [withdraws](k190-held-transaction-masks-owner.md) all earlier versions of its rows, also of those that are unknown or not running, unless it keeps a current route.

**What remains, by reasoning.** If the transaction restores the route that the replica has, a delayed move between the two is routed until the merge.

**Cost.** A start that a held transaction repeats waits for the merge.

**Tests.** `held_move_of_starting_row_keeps_outdated_route.py`, which fails without the fix.

A model that tested the fix showed the move back on real agents, in 2 of 3 runs: `held_rollback_keeps_outdated_route.py`.

## Successors

**Cause of K35, K190 and K192.** A transaction waited for the merge that enters its epoch. Four versions of a rule tried to imitate its effect by withdrawals, which cannot show a start.

**Fix.** The wait only keeps two histories apart, and an ordinary restart has one. If the announcement of an epoch, or a page of it, has all versions of the replica and
the same boot, the replica applies that epoch's transactions while it stays in its own (`replicas/successors.rs`). Its watermark stays below the missing write, so the rules for
gaps keep the tombstones and make an emptied app stale. The rules for moves, for transactions of only stops, for partly replaced apps and for their budget are deleted.
Any other held transaction masks its owner after 1.5 s, and its stops take effect then.

A server now refuses a requester as ahead only for versions below its own epoch. The requester judges the higher ones, since only it knows whose they are.

| Rejected, by reasoning | Why not |
| --- | --- |
| Enter the epoch with a gap below it | Every comparison of two coverages relies on a later epoch including the earlier ones |
| Apply any later epoch at once | A replica that is ahead would replace lost writes before the owner has compared their times |
| Mask one app | Readers would need another table layout, and the app's healthy routes would still change |
| Keep the epoch over a restart | Recovery and the detection of duplicates rely on a new epoch for each process |

**Cost.** One version set for each owner whose merge is under way, and no change of a format. A peer that gets a transaction but, for 1.5 s, neither the announcement nor a page
masks the owner until the merge. Successors are not saved: a replica that restarts with a successor's version which no other survivor has counts as ahead, and lists none of that
dead owner's rows until it returns.

**Tests.** `held_rollback_keeps_outdated_route.py` and `held_replacement_masks_other_apps.py --canary`, which were expected to fail. `replicas/successors_tests.rs`, and two
tests in the simulator's `regressions/later_epochs.rs`, of which one required the start to be missing and now requires it. The checker of healthy routes no longer excuses withdrawn rows.
Two tests in `restart_tests.rs` now let the 1.5 s pass before they expect a withdrawal, and one expects a masked owner instead of an event for watchers.
`random_faults_during_the_merge_of_a_later_epoch_violate_no_promise` adds restarts, deaths and disk losses; it passed 500 seeds.
