# K127: a kill under load on a full tmpfs lost last known routes

**Found by** a model that ran `storage_kill_load.py 50 1000 --full` against its own fixes of K31 and K46.

**Symptom.** After 7 of 21 kills, the receiver gave stale, empty answers for a healthy instance that had never changed.

**Causes.** Both were found by reading the code; their shares of the failures were not measured.

- A restart finds a full table's withdrawals without their versions. A merge that routed such a row again hid the whole owner. A
  sliced merge did so even if it covered the owner's answer, since it records its versions last.
- A sliced merge was saved as a load without an archive. A kill within it deleted the owner's rows, and a lack of space hid them.

**Fix.** Such a merge of a live owner now waits until it covers the owner's answer, as transactions already did. A sliced merge saves the
versions that it is about to add. Until a merge with all of those completes, the rows are last known, are neither read nor served, and accept
no transaction, since an older change could revive a row that the merge has deleted.

If the owner dies or has lost those versions, possibly no node can complete the merge. The rows are then discarded and fetched again, as before.

**Cost.** One byte in each entry of an owner's journal. Stale answers can have a part of the merge until it is repeated.

**Tests.** `merge_that_may_undo_a_deferred_stop_after_a_restart_waits_for_the_answer_and_keeps_the_routes`,
`unfinished_merge_keeps_its_routes_over_a_restart_and_accepts_nothing_older` and
`unfinished_merge_of_a_dead_owner_gives_way_to_the_state_that_peers_have`. The load lost no route in 167 kills, 87 of them of the receiver.
