# On a full file system, removing one host of a row dropped its other hosts (K1223)

**Found by** a model that tested the [host index's backlog](../../design/host-index-backlog.md), which caused it. No release has it.

**Symptom.** A host that the row had listed throughout was stale until there was space, and its last known app was that of a wildcard.

**Cause.** A change of a row's hosts removes one list and adds another. Without space, the removal was applied and every addition deferred, even one that needed no entry.

**Fix.** If the reservation fails, only the additions that allocate an entry are deferred. Applying a part of a list was rejected: the backlog sums whole lists,
so a later removal would not cancel the rest.

**Cost.** One more lookup for each added host, only without space.

**What remains.** Without space, a row that gains a host which has no entry still loses its other hosts until there is space. Their answers are stale.

**Tests.** `row_that_drops_a_host_keeps_its_other_hosts_without_space_for_the_index` and `removal_of_one_host_on_full_table_drops_the_others.py`.
