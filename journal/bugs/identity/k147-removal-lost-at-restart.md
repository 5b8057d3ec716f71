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

**Second fix.** Peers now pass on [a removal's age](k146-outdated-removal-marker.md#one-value-for-each-removal), and the absent peer knows the age of its table from its
host's monotonic clock. A table that is older than the removal is covered. That script and `removal_by_a_node_without_a_copy_covers_that_of_an_absent_peer` fail without it.

**What still remains.** No monotonic clock spans a reboot, so no disk keeps the age. If all agents restart again before the peer returns, its copy may be later than the removal, and stays.
`removal_by_a_node_without_a_copy_survives_a_second_reboot_of_all_nodes` is expected to fail.

**The second fix is undone,** since [ages lost acknowledged writes](k340-removal-purges-by-age.md). Its script and test are expected to fail again.
