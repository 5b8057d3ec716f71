# A restart lost a removal in further ways

**Found by** a model that tested the fixes of the start.

**Symptom.** As in [K6](k6-absent-peer-undoes-removal.md), a peer that had been down brought back the rows of a removed server.

| Cause | Fix |
| --- | --- |
| The last server discarded its stored members at each start | It keeps the markers |
| A node without a neighbor saved nothing, in order to keep its contacts | It adds its removals to those contacts |
| Any ready peer counted as a later source, also one that had missed the removal | A marker applies to a member that peers have only restored, since holders now [cancel an outdated one](k146-outdated-removal-marker.md) |

**What remains.** After a reboot of all running servers, none knows the versions of a dead member, so its marker names none. The absent peer's rows
then look like rows that were written across a cut after the removal, which must be kept. Only the remover's clock could separate the two, and a fast one
would discard acknowledged writes. That was not built; `removal_after_power_cut_purges_no_versions.py` is expected to fail.

**Tests.** `removal_is_lost_when_absent_peer_starts_first.py`, `removal_without_neighbor_is_never_stored.py`, and three tests in the simulator's
`stored_removals.rs`, which failed without the fixes.
