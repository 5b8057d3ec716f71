# The restart of a peer unmasked an unready owner

**Found by** a model that tested the fixes of the start.

**Symptom.** An agent that had [masked an unready owner](../membership/k139-unready-owner-stays-routed.md) routed its crashed instance again after its own restart.

**Cause.** The mask was only in memory.

**Fix.** The table keeps it, until a record shows the owner as ready. Since 0.5.0 it also keeps the deadline of a start that is not overdue yet, in what was
padding, since restarts under 25 s apart had kept the route fresh without end.

**What remains.** A peer that has no table counts the 25 s from its own start. Masking every owner that a
node has never seen ready would end that, but would make healthy routes stale whenever two restarts overlap.

**Tests.** `restarted_peer_keeps_an_unready_owner_unrouted`, which failed without the fix, `observer_restart_routes_unready_owner_again.py`,
`restarts_of_a_peer_do_not_postpone_the_mask_of_an_unready_owner` and `observer_restarts_keep_crashed_instance_of_unready_owner_routed.py`.
