# An owner turned fresh without a row that a starting peer held

**Found by** the simulator, with [seed 140314066](open-seeds.md).

**Symptom.** The only holder of an owner's lost rows started 4 ms before the owner's first table, and was not asked.

**Cause.** The check of the holders omitted neighbors that had no epoch yet, or no path in the link map.

**Fix.** It asks every neighbor with a working link that has checked its name. That costs one query for each.

**What remains.** A holder that starts a moment later is still missed, since until then it is a dead member. No further query closes
that window; see [the quorum](k13-start-without-quorum.md). The owner recovers the rows when the holder reports them.

**Tests.** `restored_drained_server_routes_to_itself.py` covers restarting neighbors.
`old_disk_waits_for_the_only_holder_of_a_stop` is expected to fail, and shows what remains.
