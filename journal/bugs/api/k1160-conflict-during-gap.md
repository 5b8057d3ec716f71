# K1160: a host that moved between apps was a fresh conflict during a gap

**Found by** a model that read the fix of K1021.

**Symptom.** If the new row overtook the delete of the old one, the host was a fresh conflict, which its owner never had.

**Cause.** Only removals during a gap made an answer stale.

**Fix.** A conflict that begins after an owner has added a host during its gap marks the host index as incomplete, until that gap closes. [K1313](../followers/k1313-hosts-stay-stale.md) narrowed that.

**Cost.** Meanwhile all answers but exact matches are stale. A flag in the one entry would need a list of such hosts for each owner, for a rare event.

**Tests.** `conflict_that_begins_in_a_gap_is_stale_until_the_gap_closes`.
