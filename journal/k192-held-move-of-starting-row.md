# A held move left an outdated route fresh

**Found by** a model that tested f542e0d.

**Symptom.** A bulk write on a slow link started a row, the owner restarted, and the row moved to another app. A peer that already held the move routed the old app to it for 11 to 29 s.

**Cause.** Whether a [held transaction](k35-stop-waits-for-epoch-merge.md) could end a route was decided on its arrival, when the row was not yet running.

**Fix.** Every held transaction has the deadline. It then [withdraws](k190-held-transaction-masks-owner.md) all earlier versions of its rows, also of those that are unknown or not running, unless it keeps a current route.

**What remains, by reasoning.** If the transaction restores the route that the replica has, a delayed move between the two is routed until the merge.

**Cost.** A start that a held transaction repeats waits for the merge.

**Tests.** `held_move_of_starting_row_keeps_outdated_route.py`, which fails without the fix.

A model that tested the fix showed the move back on real agents, in 2 of 3 runs: `held_rollback_keeps_outdated_route.py`, which is expected to fail.
