# On a full file system, removing one host of a row dropped its other hosts (K1223)

**Found by** a model that tested the [host index's backlog](../../design/host-index-backlog.md), which caused it. No release has it.

**Symptom.** A host that the row had listed throughout was stale until there was space, and its last known app was that of a wildcard.

**Cause.** A change of a row's hosts removes one list and adds another. Without space, the removal was applied and every addition deferred, even one that needed no entry.

**Fix.** If the reservation fails, only the additions that allocate an entry are deferred. The first fix deferred whole lists, since the backlog sums those and a later removal would not
cancel a part. So a row that gained a host still lost its others. Such a list is now split into lists of one host, and while the backlog has any, each removal is split too and summed with them first.
After a commit of over 64,000 hosts, maintenance tries each addition once before it applies the removals.

**Cost.** One more lookup for each added host, only without space.

**Tests.** `row_that_drops_a_host_keeps_its_other_hosts_without_space_for_the_index`, `row_that_gains_a_host_keeps_its_other_hosts_without_space_for_the_index` and `removal_of_one_host_on_full_table_drops_the_others.py`.
