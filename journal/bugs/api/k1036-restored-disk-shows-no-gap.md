# K1036: a restored disk showed no gap in the history

**Found by** a model that restored a backup while the only holder of a later stop was cut off.

**Symptom.** A revert by actor succeeded and undid nothing. The stop returned with the holder.

**Cause.** A backup's history ends where its rows do, so only a merge left a gap.

**Fix.** A start from a copied or empty disk of a known name records a gap, unless every member has answered.

**Options.** A gap only until all members have answered would be exact, but the node keeps that state only for rows of the current boot. A gap after any unverified start would
end the reverts of the first servers to return from a power cut on their own disks.

**Cost.** The gap stays, also if the silent member held nothing.

**Test.** `revert_by_actor_ignores_changes_of_unreachable_holder.py`.
