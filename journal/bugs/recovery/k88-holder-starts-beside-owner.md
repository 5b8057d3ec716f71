# An owner turned fresh without a row that a starting peer held

**Found by** the simulator, with [seed 140314066](../../measurements/open-seeds.md).

**Symptom.** The only holder of an owner's lost rows started 4 ms before the owner's first table, and was not asked.

**Cause.** The check of the holders omitted neighbors that had no epoch yet, or no path in the link map.

**Fix.** It asks every neighbor with a working link that has checked its name. That costs one query for each.

**A second cause.** A model found seed 242003980, with `duplicate-name,clock-step-with-disk-loss`. The owner's only neighbor had just resumed,
and its link map lost the path to the holder for 60 ms. The check then forgot its unanswered query, and the holder was not dead either, so the
wait for dead members did not apply. The owner opened an empty epoch, and the neighbor gave fresh answers from it for a second.

A start without a table that lacks versions now asks every member that counts as alive, with or without a path. A provisional answer has the
same effects as a lack, including the 5 s for dead members, since a neighbor that has just resumed knows neither the owner's last changes nor
who is alive. Such a start takes up to 10 s longer. Waiting for every asked member in every start made `start_without_a_table_does_not_wait_for_a_dead_owner` fail.
`start_without_a_table_waits_for_a_live_holder_whose_path_leaves_the_link_map` fails without that.

**What remains.** A holder that starts a moment later is still missed, since until then it is a dead member. No further query closes
that window; see [the quorum](k13-start-without-quorum.md). The owner recovers the rows when the holder reports them.

**Tests.** `restored_drained_server_routes_to_itself.py` covers restarting neighbors.
`old_disk_waits_for_the_only_holder_of_a_stop` failed until [unverified rows](../../design/unverified-rows.md) closed that window.
