# A stop that overtook a start gave a fresh empty answer

**Found by** a model that checked recorded requests against the promises.

**Symptom.** A client started web-2 in a bulk transaction, and after the acknowledgement stopped web-1. With no fault, peers answered that no
instance ran, for 4 to 233 ms.

**Cause.** Stops overtake bulk transactions by design. The replica knew of the gap in its versions, but the table still counted as complete.

**Fix.** The table is incomplete from before the commit that opens a gap until after the one that closes it (`replicas/gaps.rs`). The same holds between the
slices of a large transaction, and while a stop of a later epoch has withdrawn a row. Watchers learn of it before they get the stop. The owner's routes stay fresh.

**Rejected, by reasoning.** Holding the stop back would route to a stopped instance. Counting every change that is known to be in flight
would keep a busy fleet's tables incomplete all the time, and a replica without a gap shows a state that its owner really had.

**Cost.** Apps without a live route get stale answers while any owner has a gap: during the repair of a lost packet, the slices of a bulk write, and
throughout an overload that sheds changes. `zroute status` does not warn of gaps. That cost was too high, and [the mark is now for each app](k128-gaps-make-all-apps-stale.md).

**What remains.** Changes of different owners have no order, so a stop on one server can still precede a start on another. A transaction that
repeats an unchanged row gives it no new version, so its other changes can appear before that row.

**Tests.** `tests/faults/recovery/stop_that_overtakes_a_start_gives_fresh_empty_answer.py`, also with `--loss` and `--swap`, and the tests in `replicas/gaps.rs`.
The simulator's convergence now also requires a complete table once all owners are alive.
