# K491: an outdated removal undrained a server that had returned

**Found by** a model that tested the fixes of removals. It is older than those.

**Symptom.** A drained server is removed and returns. It loses its disk, and its start first meets a peer that has missed the return. It recovers its rows, and gets traffic again.

**Cause.** The start took itself for a replacement, and issued an undrain above the removal's drain state. The revocation then restored the rows, but the undrain outranked the drain.
The fix of [K361](k361-drain-from-lagging-peer.md) had widened this to a start that has already adopted the drain, and that of [K362](k362-heal-drains-replacement.md) to a drain that the removal had not seen.

**Fix.** A start remembers the drain state that it has issued for a removal. If that is still its state when a revocation arrives, it issues the revoked removal's drain state above it.

**Cost.** From the code: a server that had returned undrained from a backup, and has not set the state since, is drained again in this order of events.

**What remains.** From the code: the drain still ends if the revocation arrives after the first epoch, as in [K490](k490-outdated-removal-deletes-rows.md), or if the agent restarts with its table before it arrives.

**Test.** `tests/faults/identity/outdated_removal_undrains_returned_server.py`, which failed without the fix.
