# K312: a restarted peer shows a transaction's stop without its start

**Found by** a model that tested [successors](../capacity/k192-held-move-of-starting-row.md#successors). The bug is older than they are.

**How it showed.** An owner restarted with a bulk write on a slow link, its peers restarted, and one transaction replaced one of an app's two instances. For 2 to 3 s, fresh
answers had only the other instance.

**Cause.** A restart forgets successors, so the transaction was held. After 1.5 s its stop was applied and its owner masked, but the frozen table of a starting agent ignored the masking.

**Fix.** The restarted peer [queries the epoch](k311-missed-epoch-announcement.md), and applies the whole transaction after about 300 ms. Where stops are still applied alone,
for a held transaction or one over a budget, the owner's rows first become last known even in a frozen table. Watchers get that event too.

**Cost.** In that case a starting agent's answers with that owner's routes are stale until its catch-up ends, as those of a running agent are.

**Tests.** `tests/faults/recovery/restarted_peer_shows_stop_without_its_start.py`, and `withdrawal_for_a_held_transaction_reaches_watchers_and_outlasts_a_restart`, which again asserts
an event for watchers. `held_stop_is_visible_without_its_metadata_change.py` passed on a peer that never applied the transaction, and now requires it as the last answer.
