# K1071: 100,000 rows from all owners delayed other changes by 6 to 14 s

**Found by** a model that ran the lab with 3,000 agents.

**Symptom.** With little spare CPU time, the rows took 11 s, other changes up to 14 s, and healthy owners were masked.

**Causes.** The transport's window inside a region took the wait for a core for a queue, and fell to 14 KB for each round trip. The changes that a client had collected during
its large write were bulk too, so they waited behind all parts on each link, and then behind a slice of each large transaction.

**Fix.** The window allows for the lateness that both ends report. A steady client's batch stays live after a slow write. A late node waits longer before it requests offered items. Small and own transactions have their own share of each slice.
[The design](../../design/bulk-on-busy-hosts.md) has the figures.

**Open.** A node that lacks the CPU time to apply the rows within 4.5 s masks the owners whose transactions contain a stop, as it must.

**Tests.** `local_transfer_between_late_nodes_keeps_its_window`, `transport_learns_the_lateness_of_both_ends_with_each_message`,
`changes_that_a_steady_client_has_collected_during_a_slow_write_are_live`, `late_node_waits_longer_before_it_requests_offered_parts` and `small_and_own_transactions_do_not_wait_for_the_large_ones_of_other_owners`.
