# A quick restart masked a healthy owner

**Found by** a model that tested f542e0d.

**Symptom.** With 250 ms round trips, 20% loss and a write in flight, a restart and one replacement ended all of the owner's routes in another region for 0.6 to 1.6 s.

**Cause.** A [held transaction](k35-stop-waits-for-epoch-merge.md) that could end a route masked its whole owner after 1.5 s.

**Fix.** At that deadline the replica withdraws only the rows that the transaction stops or moves. A move counts as a failure and not as a stop, so the row runs again if the owner loses
the move. The simulator no longer accepts an owner that is masked for an epoch. It accepts a withdrawn row that a later write has moved.

**What remains.** The owner is still masked if the transaction replaces some of its routes of an app and keeps others. Withdrawal alone would then give a fresh answer with the stops
and without the starts, which `transaction_of_later_epoch_is_visible_in_part.py` forbids. The table cannot mask one app of an owner, and a replica cannot apply a transaction
before its epoch. Neither was attempted.

**Cost.** Memory for each id of an overdue transaction, and a step for each owner of an app with a replacement. An owner with as many withdrawn ids as its budget of tombstones is masked.

**Tests.** `held_replacement_masks_other_apps.py` fails without the fix, and with `--canary` shows what remains. `quick_restart_masks_healthy_owner.py` is the original trigger.
`replacement_after_a_restart_keeps_the_routes_of_other_apps_behind_a_long_merge` replaces a test that required the masking.

**A regression of this fix,** found by a model that tested it: other metadata counted as a move, so running instances lost even their last known routes.
Such a change is now only late, like any other on a slow link. `held_metadata_change_removes_healthy_routes.py` fails without that.

**The final fix.** [Successors](k192-held-move-of-starting-row.md#successors) replace these rules. The transaction is applied at once, so `--canary` holds too.

A model that tested fd8db26 found that a stop was visible without the change of metadata or weight in its transaction. `held_stop_is_visible_without_its_metadata_change.py` holds with successors.
