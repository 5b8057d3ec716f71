# The restart of a peer unmasked an unready owner

**Found by** a model that tested the fixes of the start.

**Symptom.** An agent that had [masked an unready owner](../membership/k139-unready-owner-stays-routed.md) routed its crashed instance again after its own restart.

**Cause.** The mask was only in memory.

**Fix.** The table keeps it, until a record shows the owner as ready.

**What remains.** A peer that has no table, or restarts before the 25 s have passed, counts them from its own start. Masking every owner that a
node has never seen ready would end that, but would make healthy routes stale whenever two restarts overlap.

**Tests.** `restarted_peer_keeps_an_unready_owner_unrouted`, which failed without the fix, and `observer_restart_routes_unready_owner_again.py`.
